# A failed copy changed the order of a stream's replies

Status: fixed

**Found by** the tester of PostgreSQL (the script postgres/08).

**How it showed.** While a file's database restarted, a batch of that file and a text gave `[unavailable, 1]`, and its retry `[2, 1]`.

**Cause.** An item that failed was left out, and its stream's later items were saved. Only a failed commit held them back. `full` and `quota` did the same (the script service/12).

**Fix.** After an error that a retry could mend, the stream's later items in the batch fail with that error, unless they repeat a key.

**Tests.** `TestNoReplyOvertakesOneThatWillBeRetried`, `TestNoReplyOvertakesOneThatHadNoRoom`.

**Cost.** A small reply that would fit is refused if it follows one that does not. It gets the same code, and not `unavailable`, since a service that repeats its batch on that code would never end.

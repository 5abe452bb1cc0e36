# A copy that was swept was reported as not found

Status: fixed

**Found by** the tester of PostgreSQL (the script postgres/13).

**How it showed.** A process was paused for eleven minutes within a batch, and then answered `not_found` for a file that existed.

**Cause.** A batch made all its copies first. A sweep took the oldest, and a missing copy passed for a deleted original.

**Fix.** Whether the original exists is known apart from its copy, and a missing copy gives `unavailable`. Each copy is made when its item's turn has come, so a retry of a long batch gets further.

**Test.** `TestACopyThatWasSweptIsNotCalledDeleted`.

**Cost.** One more commit for each file that a batch copies.

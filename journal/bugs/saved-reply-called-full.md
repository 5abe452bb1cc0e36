# A reply that was saved could be refused as full

Status: fixed

**Found by** a model's search of the store for mishandled errors. It was shown only by a test.

**How it showed.** On PostgreSQL, a reply that took the room of an abandoned file of over 8 MiB got `full` if the server's disk filled just then. It was saved, so a retry without a key arrived twice.

**Cause.** The call erases the rest of such a file after its own commit, and returned that error as its own.

**Fix.** That gives `unavailable`, after which a call may have taken effect.

**Test.** `TestAReplyThatIsSavedIsNotRefusedAsFull`.

**Cost.** None.

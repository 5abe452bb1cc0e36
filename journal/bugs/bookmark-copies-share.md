# Passing a message in a copy of a Bookmark changed the original

Status: fixed

**Found by** reading, and shown by a test. A service passes a page in a copy of its `Bookmark`, fails to commit, and tries again from the original. That took the messages for read, so the service skipped them.

**Cause.** `Pass` wrote to a slice and a map that copies share.

**Fix.** It makes new ones.

**Test.** `TestPassingLeavesABookmarksCopiesAlone`.

**Cost.** Each new message copies the list of stretches, which has a few for each run of the inbox.

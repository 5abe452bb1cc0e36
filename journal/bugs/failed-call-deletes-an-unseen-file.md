# One failed call let Delete take a file that nobody had seen

Status: fixed

**Found by** a model that reviewed the code.

**How it showed.** A new file came after the reporter had looked. With one 503 at the right moment, Delete took it and reported success.

**Cause.** Delete read the stream twice, once for what to delete and once for the mark. A file that only the second reading missed left the mark as it was.

**Fix.** It reads once, and deletes exactly the entries from which it has worked out the matching mark. Any failure but lasting damage stops it before it has changed anything.

**Cost.** There is none. It makes fewer calls.

**Test.** `TestDeletingTakesNoFileThatNobodyHasSeenWhicheverCallFails`.

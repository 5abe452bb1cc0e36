# After a restore, the messenger left half a file under the name that it had shown

Status: fixed

**Found by** the tester of the clients. A download was interrupted, and a restored inbox forwarded the file again. The whole file went to a path that was never shown.

**Cause.** The repeated letter replaced the first, with a path from its own number, and only new letters were printed.

**Fix.** An unfinished download keeps its path. Any other repeat of a file is printed with its new one.

**Test.** `TestAFileThatComesAgainIsShownOnceAndWhole`.

**Cost.** None.

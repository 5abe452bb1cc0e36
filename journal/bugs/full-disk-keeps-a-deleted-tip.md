# On a full disk, a deleted tip's words outlasted `reporter list`

Status: fixed

**Found by** a model that tested power cuts and full disks.

**How it showed.** The list showed no source and succeeded. The page later showed the tip's start, from the old index.

**Cause.** Replacing the index needs room for a second, and a failure counted as a matter of speed.

**Fix.** An index that holds something deleted and cannot be replaced is erased. The read marks and the private tips' readers are then written alone, in the room that this frees. If it cannot be erased, the list fails and says so.

**Cost.** The next list reads everything again. If even the small index cannot be written, the marks are lost.

**Test.** `TestAReportersCommandsBearAFailingDisk`.

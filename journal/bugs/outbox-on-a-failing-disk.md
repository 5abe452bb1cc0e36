# A full or failing disk blocked the outbox, or let a stopped letter leave

Status: fixed

**Found by** a model that tested power cuts and full disks.

**How it showed.** After one failed write a saved letter came back without its copy, and held up the rest. A `Cancel` without room did the same. On a disk that could not even make a lock, it failed and the letter left later. A sealed reply's file that did not fit twice kept the disk full.

**Cause.** A copy was removed before the end of its record was on disk, and the envelope of a reply stayed when there was no room to open it.

**Fix.** A sweep first syncs the file. A `Cancel` that cannot write cuts the copy to three bytes, which needs no room and no lock, and a later `Flush` finishes it. We first renamed the copy, but a full XFS disk refuses that. An envelope that cannot be opened for lack of room goes, while the inbox has the file.

**Cost.** One more sync for a sweep that finds a leftover.

**Test.** `TestACopyStaysUntilItsRecordIsSurelyGone`, `TestACancelWithoutRoomIsFinishedLater`, `TestASealedFileThatDoesNotFitTwiceGivesItsRoomBack`

# A sealed reply's file was saved empty, and called signed

Status: fixed

**Found by** the tester of the source's commands, a model.

**How it showed.** On a disk without hard links, `replies --into` was killed as it named a file. The next run showed a signed file of 0 bytes.

**Cause.** There, a new file took its name with an empty one before it was renamed over that. The next run took any file of that name for a whole copy.

**Fix.** Every new file, a key too, now checks its name and is renamed under a lock, so no empty one appears. One that an earlier release has left in a reply's place is replaced.

**Tests.** `TestAnEmptyFileThatHoldsASealedFilesNameIsNotTakenForIt` and `TestWithoutHardLinksOneWholeFileGetsTheName`.

**Cost.** On such a disk, a file that another program makes under that name between the check and the renaming is replaced.

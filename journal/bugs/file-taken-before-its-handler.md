# A reply's file was taken before its handler had it

Status: fixed

**Found by** the tester of faults and the tester of a newsroom's desk, both models.

**How it showed.** The example messenger was killed in its handler. The inbox had erased the file, so the letter came again only as withdrawn. A sealed file that did not fit the disk twice was called received, and was then deleted.

**Cause.** `Receive` used `Stream.Download`, which confirms a file at its last sync. That was before the file was opened, shown or committed.

**Fix.** A conversation fetches a file without that last word. Once the handler and `Commit` have returned, one write stores that the reply was shown and that the inbox is owed a confirmation. The call then confirms it, or else the next `Receive` does.

**Not taken.** To confirm between the handler and that write needs no new record. But a kill in between would bring an erased reply back as new and withdrawn, under the number of the good one.

**Tests.** `TestAFileIsTakenOnlyOnceItIsHandledAndCommitted`, `TestTheNextCallConfirmsAFileThatWasHandled` and `TestASealedFileThatCannotBeOpenedIsNotTaken`.

**Cost.** A batch of files takes one more round trip and one more write, and none of them is taken before the last is handled. The conversation's file has format 6.

# After a restore, a reply that its source never saw shows as received

Status: partly fixed

**Found by** the tester of the repairs to restores, a model, on the real programs.

**How it showed.** A reply was posted, backed up and withdrawn, and its source saw only that it was deleted. After the restore, `inbox read` called it received, and the API gave `taken: true`.

**Cause.** Only the store records that a source passed a reply without getting it, and the restore undoes that. The source's next hello then passes the reply, and the store believes that it was taken.

**Fix.** The folder's marks recall each text that is deleted before it is taken, and reach the other processes with that commit's news. When a hello has passed such a reply and the store holds it again, it is deleted again before the hello's `Kept` counts.
One that the source has not come to is left, and delivered, since a restore is also how an operator undoes a deletion.

**Rejected.** To redo every deletion would take that away. To mark a reply only once the source has kept its deletion misses a source that has seen it and not yet said so.

**A wrong guess.** The new test first failed with the fix too, because its rig gave the inbox no folder.

**Cost.** A deletion of an untaken reply writes two marks, and a hello that passes replies reads one. So does each page of replies that is sent.

**A bug that the fix brought.** Its tester, a model, had an app get the restored reply and resume before it had kept it. The reply was then deleted, and not taken. I had accepted that as the safe answer to two histories that look alike, but they do not: the inbox had sent it.
A process now turns the mark round as it sends such a reply.

A further tester, a model, showed both gaps that this left: another machine's folder kept the mark, and a reply that was sent in vain and then passed as deleted in another copy of the store counted as taken.
The change now goes to every process with a commit's news (`TestEveryMachineHearsThatAWithdrawnReplyHasBeenSentAfterAll`), and the mark is turned back when the reply goes out as deleted (`TestAReplyThatWasSentInVainAndThenPassedIsNotTaken`).

The last tester, a model, showed that a process which is down as the reply is sent keeps its mark, and deletes the reply if the source resumes through it. So did one that ran, if the sender's folder had no mark.
In a shared database, the row of a reply from an earlier term now dates the term in which it was last sent, before it goes out. A mark dates its deletion, and counts only if that is no earlier (`TestALateProcessSparesARestoredReplyThatItsSourceHas`, which fails without the fix).
A plain flag was rejected: a backup could hold it from a sending in vain, and a later deletion would then count as taken (`TestAReplyThatWasSentInVainBeforeItsBackupIsNotTaken`).
By reading, a reply also went out although the commit that noted it had failed, and listing a taken and deleted reply marked it as untaken. Both are mended.
It costs one more commit for each page of replies that waited through a process's start, a second mark for each deletion, and format 5, since a process of format 4 would misread such a row.

The tester of the core, a model, found that a restored file stayed waiting although its source had passed it as deleted, since only texts were marked. A file is now marked as its source is told of the deletion, and not before, since the source may have its name already (`TestARestoredFileIsDeletedAgainOnlyIfItsSourcePassedItAsDeleted`).

**What is left.** A late process still deletes such a reply if the row could not be written for a full database, or a second restore took it back.
It also does so if the sender's folder has no mark of the deletion, and a clock that is behind dates the sending's term no later than the deletion's. The checker of changed tests, a model, showed that in the store's tests, not on the real programs (`TestKnownBugALateProcessDeletesAReplyThatItsSourceHas`).
A restored store knows nothing of the term that it lost, so only the clock orders the two. No other order was tried.

Without the marks, only the source knows. Its state and its hello would have to carry what it passed, and that was not tried.

**Tests.** Three of the four cases of `TestAReplyThatARestoreBringsBackCountsAsTakenOnlyIfItsSourceGotIt` fail without the fix. `TestKnownBugUndoneWithdrawalShowsAsReceived` shows what is left.

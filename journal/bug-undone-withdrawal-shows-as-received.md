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

**What is left.** A process that is down as the reply is sent keeps its mark, as the last tester showed. If the source resumes through it before it has kept the reply, that is deleted and not taken (`TestKnownBugALateProcessDeletesAReplyThatItsSourceHas`). The fix brought that, and stays, since a false `taken` is worse. A flag in the reply's row would mend it, and was not tried.

Without the marks, only the source knows. Its state and its hello would have to carry what it passed, and that was not tried.

**Tests.** Three of the four cases of `TestAReplyThatARestoreBringsBackCountsAsTakenOnlyIfItsSourceGotIt` fail without the fix. `TestKnownBugUndoneWithdrawalShowsAsReceived` shows what is left.

# After a restore, a reply that its source never saw shows as received

Status: partly fixed

**Found by** the tester of the repairs to restores, a model, on the real programs.

**How it showed.** A reply was posted, backed up and withdrawn, and its source saw only that it was deleted. After the restore, `inbox read` called it received, and the API gave `taken: true`.

**Cause.** Only the store records that a source passed a reply without getting it, and the restore undoes that. The source's next hello then passes the reply, and the store believes that it was taken.

**Fix.** The folder's marks recall each text that is deleted before it is taken, and reach the other processes with that commit's news. When a hello has passed such a reply and the store holds it again, it is deleted again before the hello's `Kept` counts.
One that the source has not come to is left, and delivered, since a restore is also how an operator undoes a deletion.

**Rejected.** To redo every deletion would take that away. To mark a reply only once the source has kept its deletion misses a source that has seen it and not yet said so.

**A wrong guess.** The new test first failed with the fix too, because its rig gave the inbox no folder.

**Cost.** A deletion of an untaken reply writes two marks, and a hello that passes replies reads one. If a source gets the restored reply and reconnects before it has kept it, or a second restore follows, the reply shows as deleted and not taken. The two histories look alike, and that is the safe answer.

**What is left.** Without the marks, only the source knows. Its state and its hello would have to carry what it passed, and that was not tried.

**Tests.** Three of the four cases of `TestAReplyThatARestoreBringsBackCountsAsTakenOnlyIfItsSourceGotIt` fail without the fix. `TestKnownBugUndoneWithdrawalShowsAsReceived` shows what is left.

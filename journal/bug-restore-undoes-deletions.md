# A restore undoes deletions, withdrawals and bans

Status: partly fixed

**Found by** the model that listed the known bugs, in the manual.

**How it showed.** After a restore, a message that was deleted since the backup could be read again, a reply that was withdrawn was delivered, and a banned source was served.

**Cause.** Each of these is a change to the store, and went back with it.

**Fix.** `inbox restore` compares the backup with the store that it sets aside, and leaves each shard a list of what to do again. A process does that before it serves the shard.
The command does not change the rows itself, since replicas must be restored to equal bytes, and their old stores differ. It reads a replica's log too, which is ahead of its state after a kill.

An old store's lack of a message shows a deletion only if that store has had it, by its marks or its hashes. Otherwise a restore of a later backup, after that of an earlier one, would delete all that came between them.
What the old store cannot decide is kept, and the command warns of it. What was deleted because it was damaged comes back, since its stream's marks began anew. `--exact` declines it all, since undoing a wrong deletion is one reason to restore.

**What failed.** The tester of the fix, a model, found four faults in it.

- It also asked the stores of earlier restores, and so repeated a deletion that `--exact` had undone. Only the store that is being replaced is asked now.
- A leader held back only its own process's calls (`TestALeaderThatHasACarryToDoServesNoOtherMachine`).
- It forgot that a deleted stream's replies go once they are taken, and a replica that was behind repeated a ban that the backup had lifted (`TestARestoreKeepsADismissalAndRevivesNoBanThatItsBackupHasLifted`).

**What stays.** If the old store is gone or does not open, nothing recalls these changes. `pg_restore`, `tar` and a disk's snapshot run none of our code, and the stores that they leave cannot tell that they were restored.
A leader whose own old store was gone or behind serves before the other machines have done their lists (`TestKnownBugPeersServeAheadOfTheCarry`). Having it wait for them is untried. A replica that was behind can also repeat a ban that was both made and lifted after the backup.

**The argument, checked** by a model that did not write it. It holds if the folder is gone too, or has gone back. But a folder outlasts `pg_restore` and a lost store's disk, and [revocations are already repeated from it](bug-old-folder-revives-a-token.md).
Deletions, withdrawals and bans could be noted there too. That leaves a record of what was deleted, which needs a bound, and has not been tried.

**Tests.** `TestARestoreKeepsDeletionsWithdrawalsAndBansAndNamesLostReplies`, `TestARestoreDeletesOnlyWhatAnOldStoreIsKnownToHaveDeleted` and `TestARestoreThatWasKilledAsItSetTheStoreAsideStillReadsIt`. `TestKnownBugRestoreUndoesDeletions` shows what stays.

**Cost.** A restore reads every message's record in both stores, and the first start waits for the deletions. Whoever restores to undo a deletion must give `--exact`.

# A restore undoes deletions, withdrawals and bans

Status: fixed

**Closed** by [holds](../holds.md). A restore overwrites nothing, and its store is held until the operator has repeated the deletions and chosen what becomes of the untaken replies (`TestARestoreUndoesNothingThatASourceOrServiceCouldSee`). What no program can tell is in [every-copy-is-gone](every-copy-is-gone.md). The rest of this page is from before.

**Found by** the model that listed the known bugs, in the manual.

**How it shows.** After a restore, a message that was deleted since the backup can be read again, a reply that was withdrawn is delivered, and a banned source is served.

**Cause.** Each of these is a change to the store, and goes back with it. If the old store is gone, nothing recalls them, and `pg_restore`, `tar` and a disk's snapshot run none of our code.

**Tried, and undone.** In 5d9adad7 and f1a805d6, `inbox restore` compared the backup with the store that it set aside, and the first start repeated what that showed. An option declined it.
The command could not change the rows itself, since replicas must be restored to equal bytes. Its tester, a model, found four faults.

- It asked the stores of earlier restores too, and so deleted a message that the operator had rescued.
- Replicas served while the deletions were still being repeated.
- It forgot that a deleted stream's replies go once they are taken.
- A replica that was behind repeated a ban that had been lifted.

The second and the last were mended only in part, since no one machine knows what a shard has done. And the released manual says that a restore brings back what was deleted, which is one reason to restore.
The check of clients' records holds the inbox to that, and reported replies that were deleted unasked and losses that were not told. So it was taken out.

**The argument, checked** by a model that did not write it. That nothing recalls them holds only if the folder is gone too, or has gone back. A folder outlasts `pg_restore` and a lost store's disk, and [revocations are already repeated from it](old-folder-revives-a-token.md).
Deletions, withdrawals and bans could be noted there too, within a bound. The two faults that stayed were the replicas' alone, so the attempt could also be kept for a lone store. Both are left to try, and both change what the manual says of a restore.

**Fix, for a lone inbox's bans.** `inbox restore` lists those of the store that it replaces, and the next start sets them before it serves, or fails. A ban destroys nothing, and one call lifts it.
A lifting is not repeated, since the replaced store may be one that was begun anew. No earlier store is asked, and no replica, which may be behind.
Deletions and withdrawals still go back, since a restore is the released way to undo a mistaken one.

**Tests.** `TestALoneInboxKeepsItsBansAcrossARestore`. `TestKnownBugRestoreUndoesDeletions` shows what stays.

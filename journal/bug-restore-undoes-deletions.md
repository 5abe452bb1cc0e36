# A restore undoes deletions, withdrawals and bans

Status: open

**Found by** the model that listed the known bugs, in the manual.

**How it shows.** After a restore, a message that was deleted since the backup can be read again, a reply that was withdrawn is delivered, and a banned source is served.

**Cause.** Each of these is a change to the store, and goes back with it.

**Fix left to try.** If the old store is gone, nothing recalls them. If the one that `inbox restore` sets aside can be read, the command could apply them again.
That needs a way to decline, since undoing a wrong deletion is one reason to restore. Nothing has been built.

**Test.** `TestKnownBugRestoreUndoesDeletions`.

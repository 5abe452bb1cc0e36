# A backup of an empty store replaced the good one

Status: fixed

**Found by** the tester of the operator's tools, a model, by reading.

**How it showed.** An inbox that started while its store's disk was not mounted made an empty store. The manual's backup then succeeded, and replaced the only good copy. Mounting the disk also hid all that had been saved meanwhile.
An emptied PostgreSQL database or a damaged store did the same to the backup, and `pg_restore` of a wrong dump destroyed the present store.

**Cause.** No command can tell a good store from an empty or damaged one, yet the manual kept one backup. The inbox took any empty folder for a new start.

**Fix.** The commands number the earlier backups and replace none, and the manual sets a database aside before it restores one.
The inbox notes in `store.mounted` that the store is the top of a file system, and then does not start while that is missing. A link into a missing disk already failed, and a new, empty disk still starts.
A bind mount within one file system is not noticed.

**A wrong guess.** The first version let a store that it found there pass for one that had been moved. A run with a real mount showed that `init` leaves one beneath the disk.

**A wrong lead.** A dump during the sealing of an earlier release's store could succeed with no rows only without the table `lanternpost_turn`, which every such store has. It would now replace nothing either.

**Test.** `TestTheManualsBackupOfAnEmptyStoreSparesTheLast`, `TestTheManualsDumpAndRestoreDestroyNoOnlyCopy` and `TestAnInboxMakesNoStoreInPlaceOfItsDisk` all failed before.

**Cost.** Operators have to change their backup jobs, and delete old backups themselves. Moving the store off its own disk takes deleting `store.mounted`.

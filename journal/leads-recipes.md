# Leads about backups, restores and PostgreSQL

The testers, all models, left these suspicions. This page says what became of each.

| Lead | Outcome |
| --- | --- |
| A standby with `fsync` off goes unnoticed if it does not answer, and a cascading one lowers the count of those in doubt. | True by reading. Nothing is counted now, since [a standby must itself answer for each commit](bugs/standby-without-fsync.md). A process of an earlier release still does not ask. |
| A restore into a lost folder writes no `store.used`. | True, and mended (`TestARestoredFolderRefusesToGoOnWithoutItsStore`). |
| A backup beside a first `rotate-key` can hold the new key alone. | True. It now reads the files in the reverse of the order in which they are written (`TestABackupBesideARotationNeverHasTheNewKeyAlone`). |
| After an import of two databases, `room` is twice the disk's. | True of any lone store with several shards, and mended (`TestShardsOnOneDiskCountItsRoomOnce`). |
| On PostgreSQL, a file is called lost if a read meets a deletion that a failover undoes. | True. The body is now read again first (`TestAPieceThatWasAbsentOnlyUntilAFailoverMakesNoLoss`). |
| A late copy of a backup's first call, or a commit that timed out, makes a backup miss writes. | [Mended earlier](bugs/backup-misses-writes.md). |
| A lone inbox's backup keeps `own_address` on any machine. | True by reading. The manual now says that it is left out only on other peers. |
| After two rotations since the backup and the loss of `succession.pem`, a source that knows the middle key is shut out. | Not tried. Only that key could sign the missing step, and it has been deleted. |
| A damaged piece fails `import` without naming a ref. | Not tried. The databases stay as they were. |
| A reply whose body the backup left out is not listed as lost. | True, and [mended](bugs/replies-vanish.md). |
| A replica that lags lists a withdrawn reply as lost, and `restore` says to post it again. | True by reading. That machine cannot know, so the advice now excepts what was withdrawn. |
| A machine that starts late repeats a ban that was lifted after the restore. | Not so, by reading. A restore no longer carries bans over. |
| Unfinished uploads that were deleted come back with a restore. | That is part of [restore-undoes-deletions](bugs/restore-undoes-deletions.md). |
| PostgreSQL processes that share an address have one name in the roll, so one answers for another that knows better. | True by reading, and not changed. The manual gives each process its own address, and the other still stops all once it connects. |
| After a read that fails once, `backup` says to delete a sound file. | By reading, it now also says that another try may succeed. |
| A backup may never end if each replica has another damaged body. `grow` refuses a damaged upload that has no ref. `status` gives no advice on an emptied database. | Not tried. |

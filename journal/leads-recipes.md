# Leads about backups, restores and PostgreSQL

The testers, all models, left these suspicions. This page says what became of each.

| Lead | Outcome |
| --- | --- |
| A standby with `fsync` off goes unnoticed if it does not answer, and a cascading one lowers the count of those in doubt. | True by reading. Nothing is counted now, since [a standby must itself answer for each commit](bug-standby-without-fsync.md). A process of an earlier release still does not ask. |
| A restore into a lost folder writes no `store.used`. | True, and mended (`TestARestoredFolderRefusesToGoOnWithoutItsStore`). |
| A backup beside a first `rotate-key` can hold the new key alone. | True. It now reads the files in the reverse of the order in which they are written (`TestABackupBesideARotationNeverHasTheNewKeyAlone`). |
| After an import of two databases, `room` is twice the disk's. | True of any lone store with several shards, and mended (`TestShardsOnOneDiskCountItsRoomOnce`). |
| On PostgreSQL, a file is called lost if a read meets a deletion that a failover undoes. | True. The body is now read again first (`TestAPieceThatWasAbsentOnlyUntilAFailoverMakesNoLoss`). |
| A late copy of a backup's first call, or a commit that timed out, makes a backup miss writes. | [Mended earlier](bug-backup-misses-writes.md). |
| A lone inbox's backup keeps `own_address` on any machine. | True by reading. The manual now says that it is left out only on other peers. |
| After two rotations since the backup and the loss of `succession.pem`, a source that knows the middle key is shut out. | Not tried. Only that key could sign the missing step, and it has been deleted. |
| A damaged piece fails `import` without naming a ref. | Not tried. The databases stay as they were. |

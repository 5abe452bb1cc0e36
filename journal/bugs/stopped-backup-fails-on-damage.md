# `backup --stopped` wrote nothing if one attachment was damaged

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** Four wrong bytes in one file left no way to read the disk's other messages.

**Cause.** It had a walk of its own, which ended at the first error.

**Fix.** It shares the live backup's walk, so it leaves out and names damaged pieces and tables. A shard that cannot be opened is named, and is empty in the backup.

**Cost.** None.

**Tests.** `TestAStoppedBackupLeavesOutOnlyWhatIsDamaged`.

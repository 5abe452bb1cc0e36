# `restore` left out lost keys and settings

Status: fixed

**Found by** the testers of the operator's recipes and of backups, both models. A folder that still had `identity.key` got no other file back. A restore that was killed after writing the key left such a folder, and could not be repeated.
The tester of sealed tips, a model, found that a folder kept a retired key although the backup had its successor, which shut sources out.

**Cause.** The backup's files were taken only if the key was missing.

**Fix.** Each missing file is taken, once the keys that the folder has kept are known to be this inbox's. If the key has been rotated since and `succession.pem` is lost, the backup's key vouches for it again.
A key that is earlier than the backup's is refused, and so is another inbox's `store.key`.

**Test.** `TestARestoreBringsBackWhicheverFilesAreLost`, `TestARestoreLeadsSourcesToTheLatestKey`, `TestARestoreMixesNoTwoInboxesKeys`.

**Cost.** None.

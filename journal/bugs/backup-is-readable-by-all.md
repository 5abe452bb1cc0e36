# Every user of the machine could read the manual's backup

Status: fixed

**Found by** the tester of the operator's tools, with the script tester-operator/05. Another user took the key and a text out of the archive.

**Cause.** `tar` made its file under the usual umask, beside the protected folder.

**Fix.** The commands for both kinds of store set the umask. They first remove an unfinished backup, whose mode would otherwise stay.

**Test.** `TestTheManualsBackupIsPrivate`.

**Cost.** None.

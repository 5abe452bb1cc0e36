# The manual's backup held only a symbolic link

Status: fixed

**Found by** the tester of the operator's tools, with the script tester-operator/04. With the folder, the store or the key behind a link, the backup succeeded and could not be restored.

**Cause.** `tar` stores a link as a link. The restore also moved a linked store's link aside, and so unpacked the texts on another disk.

**Fix.** The backup follows links. The restore works where the link leads, and keeps the old store on that disk.

**Test.** `TestTheManualsBackupFollowsLinks` runs the manual's commands with each of the three links.

**Cost.** None. A backup that was made through a link must be made again.

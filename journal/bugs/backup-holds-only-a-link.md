# The manual's backup held only a symbolic link

Status: fixed

**Found by** the tester of the operator's tools, with the script tester-operator/04. With the folder, the store or the key behind a link, the backup succeeded and could not be restored.

**Cause.** `tar` stores a link as a link. The restore also moved a linked store's link aside, and so unpacked the texts on another disk.

**Fix.** The backup follows links. The restore works where the link leads, and keeps the old store on that disk.

**Test.** `TestTheManualsBackupFollowsLinks` runs the manual's commands with each of the three links.

**A bug that the fix brought.** The tester of these fixes linked the store to the top of a disk (the script break-operator/01). The restore unpacked the texts beside that disk, in the clear, and then failed to move it.
With the disk inside the inbox's folder, `tar` kept the store's files as hard links, which it could not unpack alone. The backup now holds each file whole, and the restore works within the store's folder.
That takes more than one rename, so the file `RESTORING` keeps the inbox and the backup off meanwhile. `TestTheManualsRestoreKeepsToTheStoresDisk` and `TestAnInterruptedRestoreIsNeitherOpenedNorBackedUp` show it.

**A bug that the mended steps brought.** A second tester restored a backup that held only the link (the script second-operator/01). The commands set the store's files aside and had none to put back.
The inbox then never started, or, if the link led to an empty folder, they reported success and it ran empty, after which the manual has the old files deleted. A backup made while the store's disk was not mounted did the same, and had replaced the last good one.
Both commands now need the file that names the store's manifest. `TestTheManualsRestoreRefusesABackupWithoutAStore` and `TestTheManualsBackupIsNotReplacedByAnEmptyFolder` show it.

**Cost.** The commands need GNU's tools. A backup that was made through a link must be made again.

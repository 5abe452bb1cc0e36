# A store that was a folder within a disk could be restored and run beneath the mount point

Status: fixed

**Found by** the tester of the operator's tools, a model, who saw it once.

**How it showed.** `store` was a link to a folder on a disk that was not mounted. The inbox said only "mkdir tips/store: file exists". The manual's restore then made that folder beneath the mount point, and the inbox ran there. Mounting the disk would hide all that it saved.

**Cause.** [`store.mounted`](backup-replaces-the-good-one.md) covered only a store that was the top of a file system.

**Fix.** The inbox also notes a store on another file system than its folder, with how far below the top it lies. It does not start if the store is then on the folder's file system, or further from the top, as all that lies beneath a mount point is.
A link that leads nowhere gets the advice to mount its disk. An empty `store.mounted` still means the top.

**Test.** `TestAnInboxMakesNoStoreBeneathTheDiskOfItsFolder` fails without the fix.

**Cost.** After moving such a store to a deeper folder or to the disk of the inbox's folder, the operator has to delete `store.mounted`, as the error says. The inbox must have started once with the disk mounted.

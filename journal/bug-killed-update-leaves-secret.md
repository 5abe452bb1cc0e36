# After a kill in `lock`, the unlocked conversation outlived `forget`

Status: fixed where hard links work

**Found by** the tester of a source's disk faults, a model.

**How it showed.** `lock` was killed between its renaming and its overwriting. After another `lock` and `forget`, the disk's image still had the keys in the clear.

**Cause.** On Unix the old version was held only by a descriptor, so a kill freed its blocks as they were.

**Fix.** It gets a second, hidden name before the renaming, as it already did on Windows. The next update or `forget` overwrites that.

**Left.** A file system without hard links, such as FAT, still has that window, and the manual's warning about old blocks applies there.

**Test.** `TestASecretIsOverwrittenOnceItsSuccessorIsOnDiskAndNoSooner` failed before, with an injected kill.

**Cost.** One link and one removal in each update.

# After a kill in `lock`, the unlocked conversation outlived `forget`

Status: partly fixed

**Found by** the tester of a source's disk faults, a model.

**How it showed.** `lock` was killed between its renaming and its overwriting. After another `lock` and `forget`, the disk's image still had the keys in the clear.

**Cause.** On Unix the old version was held only by a descriptor, so a kill freed its blocks as they were.

**Fix.** It gets a second, hidden name before the renaming, as it already did on Windows. The next update or `forget` overwrites that.

**Left.** A file system without hard links, such as FAT, still has that window, which `TestKnownBugKilledUpdateLeavesSecret` shows. There a rename frees the old blocks, so they could only be overwritten or moved aside before it.
A kill would then leave the conversation blank or missing under its name, which every release takes for forgotten, and the next `send` would begin another. That loses more than the bug does.
Linux can exchange two names in one step on some such disks. That was not tried, since it needs a fallback for the others, and we cannot test it on Android.

**The argument, checked** by a model that did not write it. It holds for overwriting first, but not for moving aside. If both versions are on the disk under known names before the old one moves, the next open can finish the renaming.
Only an earlier release that ran just after such a kill would miss the conversation. That is a fix left to try.

**Test.** `TestASecretIsOverwrittenOnceItsSuccessorIsOnDiskAndNoSooner` failed before, with an injected kill.

**Cost.** One link and one removal in each update.

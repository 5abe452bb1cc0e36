# After a kill in `lock`, the unlocked conversation outlived `forget`

Status: partly fixed

**Found by** the tester of a source's disk faults, a model.

**How it showed.** `lock` was killed between its renaming and its overwriting. After another `lock` and `forget`, the disk's image still had the keys in the clear.

**Cause.** On Unix the old version was held only by a descriptor, so a kill freed its blocks as they were.

**Fix.** It gets a second, hidden name before the renaming, as it already did on Windows. The next update or `forget` overwrites that.

**Second fix.** Where no link can be made, Linux swaps the two names in one step, so the old version keeps a hidden one. FAT can do that since Linux 6.0. We injected the refusal of links, and have not run it on FAT itself.
The first draft left the old version under the temporary name, which is overwritten even after a failed sync, when the disk may name no other. `TestAFailedSyncWithoutHardLinksSparesTheEarlierSecret` holds that, and `TestAKillWithoutHardLinksLeavesTheEarlierSecretToBeOverwritten` was the expected failure.

**Left.** A disk that can neither link nor swap still has that window, which `TestKnownBugKilledUpdateLeavesSecret` shows. There a rename frees the old blocks, so they could only be overwritten or moved aside before it.
A kill would then leave the conversation blank or missing under its name, which every release takes for forgotten, and the next `send` would begin another. That loses more than the bug does.
Android does not get the swap. Some phones are [reported](https://github.com/cooklang/cookcli/pull/353) to kill a program that makes that call, and we cannot test there.

**The argument, checked** by a model that did not write it. It holds for overwriting first, but not for moving aside. If both versions are on the disk under known names before the old one moves, the next open can finish the renaming.
Only an earlier release that ran just after such a kill would miss the conversation. But readers take no lock, so every update would also show a missing file to a running page or send, which takes that for `forget`. Each of them would have to look under the second name too, and that is left to try.

**Test.** `TestASecretIsOverwrittenOnceItsSuccessorIsOnDiskAndNoSooner` failed before, with an injected kill.

**Cost.** One link and one removal in each update.

**What a user can still meet.** On Android, and on a disk without hard links such as exFAT, a kill in mid-write can leave a conversation's earlier version in freed blocks, where `forget` cannot overwrite it. That includes FAT, except on Linux 6.0 or later. Lock a conversation from its start, or encrypt the disk.

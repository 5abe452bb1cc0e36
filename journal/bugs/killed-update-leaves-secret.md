# After a kill in `lock`, the unlocked conversation outlived `forget`

Status: partly fixed

**Found by** the tester of a source's disk faults, a model.

**How it showed.** `lock` was killed between its renaming and its overwriting. After another `lock` and `forget`, the disk's image still had the keys in the clear.

**Cause.** On Unix the old version was held only by a descriptor, so a kill freed its blocks as they were.

**Fix.** It gets a second, hidden name before the renaming, as it already did on Windows. The next update or `forget` overwrites that.

**Second fix.** Where no link can be made, Linux swaps the two names in one step, so the old version keeps a hidden one. FAT can do that since Linux 6.0. We injected the refusal of links, and have not run it on FAT itself.
The first draft left the old version under the temporary name, which is overwritten even after a failed sync, when the disk may name no other. `TestAFailedSyncWithoutHardLinksSparesTheEarlierSecret` holds that, and `TestAKillWithoutHardLinksLeavesTheEarlierSecretToBeOverwritten` was the expected failure.

**Third fix.** On a Unix disk that can neither link nor swap, and on Android, a conversation is overwritten before it is replaced. Its successor is first synced under a known hidden name, and stands for the conversation once that has a zero for its first byte.
Readers take no lock, and read again if that has changed meanwhile. The next update or `forget` finishes a succession that was cut short, or erases a successor that never stood.

| Option | Why not |
| --- | --- |
| Swap the names on Android too. | Some phones are [reported](https://github.com/cooklang/cookcli/pull/353) to kill a program that makes that call, and we cannot test there. |
| Move the old version aside first. | Every update would show a missing file to each of the many callers that take that for `forget`. With overwriting, only the ledger's two readers have to know. |
| Let the successor stand as soon as it exists. | After a kill it would hide another conversation that the user has put in that place. |

**Test.** `TestASecretIsOverwrittenOnceItsSuccessorIsOnDiskAndNoSooner`, and `TestNoFaultWithoutLinksLosesALedgerOrLeavesItsEarlierVersion`, which kills at each sync, write and rename. `TestAReaderNeverSeesALedgerBeingOverwritten` guards the readers. All inject the refusals, and none has run on FAT or a phone.

**Cost.** One link and one removal in each update. On those disks a whole write takes five syncs in place of three, and after a kill in mid-write the file's own name is blank until the conversation is next used, so a copy of that file alone is then useless. Each read asks for the successor twice.

**Left.** The other secrets have readers that know nothing of successors, and a reporter's key must never be blank under its name, since people copy it by hand. `TestKnownBugKilledUpdateLeavesSecret` shows their window. Windows on FAT or exFAT has it for conversations too.

**What a user can still meet.** On Android, and on a disk without hard links such as exFAT, a kill in mid-write can leave an earlier choice of entries, or the key that `reporter lock` replaces, in freed blocks. That includes FAT, except on Linux 6.0 or later. Lock a key from its start, or encrypt the disk.

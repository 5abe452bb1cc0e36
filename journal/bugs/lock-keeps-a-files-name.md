# A lock that a kill had left kept a reply's file name

Status: fixed

**Found by** the tester of the fixes to replies, a model.

**How it showed.** On a disk without hard links, `replies --into` was killed as it named an opened file. A hidden, empty lock with that name stayed in the folder for good.

**Cause.** The lock that guards a new name was the file's own, so only a later write of the same name removed it.

**Fix.** The folder has one such lock, which names no file. The next new file removes it.

**Test.** `TestAKillWithoutHardLinksLeavesNoLockWithTheFilesName`.

**Cost.** New files in one such folder take turns at being renamed.

# A failed sync of the folder destroyed the conversation

Status: fixed

**Found by** the tester of a source's disk faults, a model.

**How it showed.** On ext4 without a journal, the folder's sync failed in `lock`, and the stick was pulled. The name still led to the old file, which held zeros.

**Cause.** The old version was overwritten whether or not the renaming was known to be on disk.

**Fix.** It is overwritten only after the folder's sync has succeeded. So is any leftover.

**Test.** `TestASecretIsOverwrittenOnceItsSuccessorIsOnDiskAndNoSooner` failed before, with an injected error.

**Cost.** None.

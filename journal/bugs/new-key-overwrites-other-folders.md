# The step after `rotate-key` overwrote the other machines' own files

Status: fixed

**Found by** the tester of the operator's tools, a model, by reading.

**How it showed.** The manual and the command said to copy the folder to every machine. That replaces each one's `own_address` and `cursors.json` files, which guard against skips after a restore.

**Cause.** The advice was older than those files.

**Fix.** Both name the three files that change, with `identity.key` last, so that a restart in between finds a whole set.

**Test.** `TestTheFilesThatRotateKeyNamesAreAllThatAnotherMachineNeeds` failed before.

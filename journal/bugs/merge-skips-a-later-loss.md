# A merge stored more of a loss than was told

Status: fixed

**Found by** the model that tested clients. A command that had waited at its passphrase was told of one lost message, and two later ones and a file went untold.

**Cause.** `Merge` joined one copy's `Rejoin` to the other's further `Saved`, which let the inbox skip to there. It also dropped the files of the copy that had met fewer losses.

**Fix.** `Rejoin` stays with its own `Saved`. A state notes its last file as it meets a loss, and a merge keeps any file beyond that.

**Test.** `TestMergingStatesWidensNoLoss`.

**Cost.** The part that was told is told once more, with the rest.

**Tried or rejected.** A state has no room for two copies that have sent different messages under the same numbers. By reading, no program merges such copies.
Only the commands merge, and each holds the conversation's turn from the placing of its text until it has stored the receipt.

**Found after the fix.** A model that tested it on real processes found two more cases, both mended, and both in `TestCommandsThatOverlap`.

- An upload went on through a restore whose loss another command told. Its file took a place among the lost ones, so the merge dropped it, and a second restore lost it in silence.
  A merge now keeps the file of a later copy that has met fewer losses.
- The merge took the replies of the copy that had met the loss. So a reply that the other had shown came again as new. A command now stores a loss only if it knew all that the conversation's file does.

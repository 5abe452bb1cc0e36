# A merge stored more of a loss than was told

Status: partly fixed

**Found by** the model that tested clients in this round. A command that had waited at its passphrase was told of one lost message, and two later ones and a file went untold.

**Cause.** `Merge` joined one copy's `Rejoin` to the other's further `Saved`, which let the inbox skip to there. It also dropped the files of the copy that had met fewer losses.

**Fix.** `Rejoin` stays with its own `Saved`. A state notes its last file as it meets a loss, and a merge keeps any file beyond that.

**Test.** `TestMergingStatesWidensNoLoss`.

**Cost.** The part that was told is told once more, with the rest.

**Tried or rejected.** One case is left, by reading. If the copy that met the loss has already sent other messages under the other copy's numbers when the two are merged, a state has no room for both.

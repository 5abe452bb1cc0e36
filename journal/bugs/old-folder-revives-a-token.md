# A revoked token returned with old copies of the store and of every folder

Status: fixed

**Closed** by [holds](../holds.md). A copied or old folder is held, and `resume --went-back` deletes the named tokens (`TestAnOldFolderOnANewMachineRevivesNoToken`). What no program can tell is in [every-copy-is-gone](every-copy-is-gone.md). The rest of this page is from before.

**Found by** the model that made [the fix for restores](revoked-token-returns.md), as what that leaves.

**How it showed.** An operator revoked a token, and later put back an older copy of a lone inbox's whole folder, or of the store and all machines' folders. The token worked again.

**Cause.** Only the store and the folders noted a revocation, so nothing was left that knew of it. `inbox restore` is safe, since it leaves out every named token.

**Fix.** Each process also notes revocations in its user's settings, under a name that outlasts a change of key. The systemd unit keeps those beside the inbox's folder. If they cannot be written, the log says so.

**What stays.** If every such note goes back too, or is left behind, nothing knows. That is a snapshot of the whole machine, an old copy on a new machine, or a container whose home is the folder itself.
A snapshot has every byte that the machine had before the revocation, when the token had to work. Only the clock differs, so only an expiry could help, and only after it has run out. It would also shut out every honest reporter in turn, and was not built.
To refuse all tokens in a folder whose files have new inodes would do that at each move to another disk, and would still miss a snapshot.

**The argument, checked** by a model that did not write it. It holds for a snapshot and for a new machine. A container is no such case if its settings get a volume of their own.
The image now has that folder, and the manual gives an inbox such a volume. No test builds the image, so that is untried in a container. An image cannot name a volume itself, so one that is run without it is as before.

**Tests.** `TestAnOldFolderRevivesNoToken`. `TestKnownBugOldFolderRevivesAToken` shows what stays.

**Cost.** A small file outside the folder shows that an inbox has run there.

# A revoked token returns with old copies of the store and of every folder

Status: open

**Found by** the model that made [the fix for restores](bug-revoked-token-returns.md), as what that leaves.

**How it shows.** An operator revokes a token, and later puts back an older copy of a lone inbox's whole folder, or of the store and all machines' folders. The token works again.

**Cause.** Only the store and the folders note a revocation, so nothing is left that knows of it. `inbox restore` is safe, since it leaves out every named token.

**Fix left to try.** Let tokens expire, or note revocations outside the folder too.

**Test.** `TestKnownBugOldFolderRevivesAToken` showed it for a lone inbox in ten runs of ten.

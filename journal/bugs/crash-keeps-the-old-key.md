# A crash in mid-change left the old key beside the new one

Status: fixed

**Found by** two models, which tested the operator's tools and the clients under power cuts. After a cut in `inbox rotate-key` the old key stayed through two more rotations. After one in `reporter lock` the unlocked key lay beside the locked one.

**Cause.** The old file keeps a second name until it has been overwritten, so that the next update can finish that. But a key may never have a next update, and neither command looked for that name.

**Fix.** Whoever reads a key erases what crashes have left beside it (`config.ReadSecret`). The commands that replace a key now hold its lock, so that a reader cannot erase a version that the disk still needs. A `reporter lock` that fails after the new file has its name now says that the passphrase has changed, where it gave only the error.

A model that tried the fix found that it missed a key behind a symbolic link, so the reader now looks beside the link's target.

**Cost.** Reading a key lists its folder.

**Test.** `TestARotationErasesWhatKilledOnesLeft` and `TestUsingAKeyErasesWhatAKilledLockLeft`.

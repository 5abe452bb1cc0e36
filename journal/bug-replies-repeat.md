# After a restore, an app can get old replies again

Status: open

**Found by** the model that listed the known bugs. The tests and the black-box check accept the repeat if a warning came first.

**How it shows.** A restore takes more than a stream's list of 128 recent items reaches. The app is warned with `RepliesMayRepeat`, and then gets the older replies that the inbox still holds, under their IDs and new numbers.

**Cause.** The state can no longer show that this store is an ancestor of the one that it knew, and not a rival with other replies.

**The argument, checked** by a model that did not write it. [It says](copies-of-a-state.md#which-replies-a-replay-leaves-out) that no bounded state can both skip nothing and repeat nothing, and that holds.
A running hash of the replies would not do, since the state would need its value at the backup's end, which may be anywhere. Checkpoints at distances that double would only shorten the repeat. They have not been tried.

**Test.** `TestKnownBugRepliesRepeat`.

## In a conversation

The model that listed the promises found these in the library's comments.

| Case | Cause | Test |
| --- | --- | --- |
| After a kill a reply comes as new, under its number and with no warning. | The handler and the conversation's file are two commits, and the other order would lose the reply. | `TestKnownBugRepliesRepeatAfterAKill` |
| Two calls at once are both given it so. | No lock is held across a handler, which would let a suspended program stop the others. | `TestKnownBugRepliesRepeatInTwoCallsAtOnce` |
| One from before the last 16,384 gets a new number after a restore. By its code, the page drops the library's warning of that. | The file's record is bounded. | `TestKnownBugRepliesRepeatUnderANewNumber` |

**Tried, and not kept.** A call that found another one receiving left the replies to that. The test of two calls then passed, but `replies` beside a waiting command said "No new replies" without having looked, and `TestCommandsThatOverlap` failed.
A reply that a suspended program or an unattended page holds would be hidden so, which is worse than showing it twice.

After a kill, the file shows that a handler may have had the reply, since [its number is still claimed](bug-reply-numbers-go-back.md). To call it `Seen` for that would lose it if the kill came just before the handler.

**The argument, checked** by a model that did not write it. It holds for a kill in the handler, which leaves the same files whether or not the reply was stored. For two calls at once, it rejects only leaving at once. A short wait for the other call would narrow that case.

## A sealed file that the fifth release saved

The tester of upgrades, a model, saved a reporter's file with cc7f4c5d and upgraded. A restore took the reply, and the reporter posted it again. The source was told that no reply would repeat, and then had the file listed as new.
That release kept only a digest of the signer and the whole tag, and the file's name shows just the tag's start. So the copy is known only once it is fetched, when its number is spent.

The loss now warns of repeats (`TestALossWarnsOfRepeatsOnlyIfASealedFileWouldNotBeRecognised`, which failed before). The repeat stays, as `TestKnownBugRepliesRepeatASealedFileOfVersion5` shows. To fetch the start of each such file before it is numbered is left to try.

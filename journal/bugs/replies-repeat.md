# A reply came again as new

Status: partly fixed

**What no program can tell.** A command notes that it is about to print a reply, and is killed. In one history the terminal has shown the reply, and in the other it has not.
The conversation's file and the inbox are the same in both, and a terminal cannot be asked. The second history needs the reply, so the first gets it twice, as "perhaps shown before" (`TestKnownBugRepliesRepeatAtATerminal`).
The same holds for the page, and for a reply whose ID an earlier release did not keep.

**Found by** the models that listed the known bugs and the promises, and by the tester of upgrades.

| How it showed | Cause | Test of [the fix](../replies-by-id.md) |
| --- | --- | --- |
| After a restore, a reply from before a state's last 128 items, or a conversation's last 16,384 replies, came again. | The record was bounded, and [no bounded one](../copies-of-a-state.md#which-replies-a-replay-leaves-out) can both skip nothing and repeat nothing. | `TestNoReplyRepeatsHoweverLongAgoItWasHandled` |
| After a kill, an app got a reply again with no warning. | The handler and the conversation's file are two commits. | `TestHasSettlesAReplyThatAKillHasLeftInDoubt`, `TestTheManualsTenLinesSurviveAKill` |
| Two calls at once both got a reply. | No lock was held across a handler. | `TestOneCallAtATimeHandsOverAReply` |
| The third or fourth release had passed a restore, and after the upgrade a later backup brought back a reply that it had shown. | The conversion took the state for one that had never gone back. | `TestAReplyThatAnEarlierReleaseHasGoneBackOnIsNotNew` |
| A sealed file that the fifth release had saved was new when it was posted again. | That release kept only a digest of the signer and the whole tag, and the file's name shows just the tag's start. | `TestASealedReplyOfAnEarlierReleaseIsKnownWhenItIsPostedAgain` |

**Tried, and not kept.** A call that found another one receiving left the replies to that one. `replies` beside a waiting command then said "No new replies" without having looked. So a call now waits for its turn, and says so.

**The two histories, checked** by the tester of the operator's side, a model. It holds: the note and the showing are two steps in either order, and neither a terminal nor a page that has gone blank can say afterwards what it showed.

**Checked again** by a model that wrote none of this. It holds. Only an output that can be read back could settle it, and for an app's own, `Has` does.

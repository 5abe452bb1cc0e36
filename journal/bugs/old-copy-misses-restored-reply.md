# An old copy of a state missed a deleted reply that a restore brought back

Status: fixed

**Found by** the model that designed [the rules for copies of a state](../copies-of-a-state.md).

**How it showed.** One copy reads a reply, which is then deleted. An older copy is told only that it is deleted. A restore brings the reply back, and that copy is never given it.

**Cause.** Deleting a taken reply makes no mark, since that would alarm every source whose replies are erased. So the old copy met no loss.

**Fix.** A stream knows that its state is an old copy when a deleted reply is new to it, and the inbox already counts that as kept. It declines the reply, and the inbox makes a mark.
At first only a conversation did so. An app may store a bare stream's state as soon as `Receive` returns, so `Receive` itself now holds the reply until the mark has come.

**Tests.** `TestAnOldCopyGetsADeletedReplyThatARestoreBringsBack` and `TestAnOldCopyOfAStateNoticesThatADeletedReplyIsBack`.

**Cost.** A round trip and a mark for all such replies that have arrived together.

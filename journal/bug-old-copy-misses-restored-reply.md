# An old copy of a state missed a deleted reply that a restore brought back

Status: partly fixed

**Found by** the model that designed [the rules for copies of a state](copies-of-a-state.md).

**How it showed.** One copy reads a reply, which is then deleted. An older copy is told only that it is deleted. A restore brings the reply back, and that copy is never given it.

**Cause.** Deleting a taken reply makes no mark, since that would alarm every source whose replies are erased. So the old copy met no loss.

**Fix.** A conversation knows that it is an old copy when a deleted reply is new to it, and the inbox already counts that as kept. It declines the reply before it stores its state, and the inbox makes a mark.

**Test.** `TestAnOldCopyGetsADeletedReplyThatARestoreBringsBack`.

**Cost.** A round trip and a mark for each such reply.

**What stays.** A bare `Stream` does not ask, which `TestKnownBugOldCopyMissesRestoredReply` shows. Its app may store the state as soon as `Receive` returns, so `Receive` would have to hold a reply that it has until the inbox answers. That was not tried.

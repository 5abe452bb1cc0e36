# An old copy of a state is not told of another copy's loss

Status: open, no fix is possible

**Found by** the model that designed [the rules for copies of a state](copies-of-a-state.md).

**How it shows.** One copy of a source's state sends a message, and a restore takes it. Another copy, which has not connected in between, is told nothing. The copy that sent it is told if it is used again.

**Cause.** A store cannot tell that it was restored, so a source brings the evidence, and this copy has none.

**The argument, checked** by a model that did not write it. It holds. The old copy and the restored store have the same bytes as if the message had never been sent. A store that knew of its restore could only warn every source, whether or not it has lost anything.

**Test.** `TestKnownBugOldCopyUntold`.

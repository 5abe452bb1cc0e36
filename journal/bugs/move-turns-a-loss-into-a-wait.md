# A loss in the moment of a move needed an operator

Status: fixed

**Found by** the model that wrote the moves.

**How it showed.** One of a move's two stayers died or was cut off, after the leaver had stepped aside and before the newcomer had met both. The shard waited for it, or for `inbox resume --without`.

**Cause.** The stayers were a pair for that time, and a pair's survivor may have gone back with its memory.

**Fix.** [The leaver stays in, and hands its lease to the newcomer.](../successions.md)

**Cost.** Writes wait for the newcomer's start, and there are five more kinds of frame. Beside an earlier release, a move is made as before.

**Tests.** `TestALossAtEachStepOfAMoveNeedsNoOperator`, `TestSimulatedStormsThatSplitAMove`, `TestAStayerThatMissedASuccessionWaitsBesideTwoOldDisks` and `TestAMoveBesideAnEarlierReleaseHasNoWarning`.

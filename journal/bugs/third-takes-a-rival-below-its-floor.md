# A third that was behind could side with a rival of a commit

Status: fixed

**Found by** a search of [the model](../successions.md#the-searches). It was never seen in a storm or on real processes.

**How it showed.** A third replica came in, with a floor at the leader's newest entry, and lacked the commit before that. The leader went back with its memory to before both, and sent it another entry for the commit's place.
Two logs then ended in that rival, so the committed entry looked like the loser.

**Cause.** A replica refused only a rival of the floor itself.

**Fix.** It also refuses an uncommitted entry below a floor of the same term. A leader has one such entry at most, so that frame is late, or its sender has gone back.

**Cost.** None was found.

**Test.** `TestAThirdBelowItsFloorTakesNoRivalOfACommit`, and the model's mutant `take-a-new-entry-below-a-floor`.

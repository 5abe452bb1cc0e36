# `relay status` called slow authorities silent

Status: fixed

**Found by** a model that ran all tests on a shared machine. `TestRelaysComeChangeAndGo` heard only one of four authorities, just after a new consensus. A relay's operator would have been told that the others are down.

**Cause.** We did not see that failure again in 12 runs with pauses, and found two ways to it by reading. The 3 s that stragglers get after a quorum ran from the question instead. And an authority that has heard of a new consensus, but takes over a second to store it, refuses the question as one that is catching up.

**Fix.** The authorities have 10 s, and stragglers 3 s more after a quorum. One that is catching up is asked again once another has answered.

**Cost.** With too few authorities in reach, the report takes 10 s in place of 3.

**Test.** `TestAuthoritiesThatAreSlowTogetherAreNotCalledSilent` plays both ways.

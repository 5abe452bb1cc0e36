# Ends are full until the next consensus, and under heavy load

Status: open

**Found by** the review of what the project's own journal and manual admit (K50 to K52).

**What is left.** Relays [lower their own claims](../true-claims.md), and shrunken entries [shed users](../shedding.md). These remain:

- In the epoch in which lines shrink, nothing moves. Only a consensus may steer users, since a relay could feign anything else.
- An entry that has halved keeps about two thirds of its users, because only a witness may relieve it. It keeps all once a flood has used up the ration. A dead entry's users can overfill its stand-ins.
- At load 0.8 a heavy user's files still wait long at an exit that is not among the slowest. [Two exits for everyone](../second-exit.md) would double their exposure.
- An exit that is short of CPU sheds bulk and keeps its streams. [At the full size](../full-size-checked.md#why-the-last-were-last), one such exit left files unanswered for over three minutes.
- A newcomer needs nine epochs for its weight. One that misses a tenth of its drills needs over ten in about three cases of ten.
- Settings that are far too high can cut a founding's capacities.

**Does it break a promise?** Yes: that relays are loaded alike.

**Tests.** `TestKnownBugLoadUneven` has the worst epoch of a halving. In `TestKnownBugFilesWaitAtAFullExit` a file takes six to eight minutes at a shrunken exit, beside an idle one (seeds 1 to 3). The others are `TestKnownBugANewcomerTakesOverEightEpochs` and `TestKnownBugWildClaimsCutANamedFounding`.

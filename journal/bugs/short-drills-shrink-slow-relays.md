# With a short `probe_length`, a slow relay's capacity falls

Status: partly fixed

**Found by** the tester of the operator's tools. With drills of 150 ms, relays of 1 Mbit/s were founded at about half of their line and went on falling, even after `bandwidth` was raised. At the default of 1 s they held.

**Cause.** On a crowded machine a relay naps for up to 20 ms, so it deals and reads padding in bursts. A build that printed every pair showed starts that mostly agreed within 15 ms, padding at full pace,
and 60 to 126 ms of it dealt in a count of 112 ms. A count that is over its rate is cut to that, and a pair's result is the lower of two, so the error only lowers a reading. A share under 83% then compounds,
since the next size is 1.2 times the result. Fast relays lost a part too, but kept their capacity.

**Tried, and not kept.** Each had one run on real processes, at 150 ms on a busy machine.

| Change | Result |
| --- | --- |
| Timing the start by the least round trip, on the guess that a slow handshake moved it | The capacities still fell. |
| No slowing behind a queue | The slow relays stayed at about a third of their lines. |
| Padding for at least 120 ms before the count and 60 ms after it, with longer turns in a founding | In 19 drills they fell by 14%, and by 39% without it. |

The count itself has to last many naps, as it does at the default. Counting a pair as whole if it lacks one nap's padding would give cheats that much too.

**Fix of the compounding.** A size no longer falls for a shortfall that 80 ms of lateness explains, up to two thirds of a drill. The rule raises no size and no reading. From 480 ms on, the usual margin is larger, so the default is unchanged.

These are the slow relays' capacities in kbit/s, at 150 ms. Each is one run, with four slow relays, three of 20 Mbit/s and one authority on a single core, beside busy loops.

| Case | At the founding | After 25 epochs |
| --- | --- | --- |
| 3 Mbit/s and three loops, before | 2,685 to 2,736 | 250 to 1,032 |
| The same, now | 2,650 to 2,748 | 1,545 to 1,756 |
| 1 Mbit/s and one loop, before | 289 to 331 | 250 to 260 |
| The same, now | 372 to 425 | 250 |

**Cost.** With short drills, a relay whose line has shrunk is still asked for up to three times that line. Its capacity follows the line as before. By arithmetic, cheats that hold a part *x* of the witnesses can keep 1/(1 − 3*x*) times their line, if they once proved that much.

**What stays open.** Readings are still too low. A relay that loses more than the allowance, as those of 1 Mbit/s seem to, still falls to the least capacity.

**Tests.** `TestWhatAShortDrillLosesDoesNotCompound` counted 2 to 3% of the line without the fix. `TestShortDrillsStillFindALineThatHasShrunk` guards the other side. `TestKnownBugShortDrillsShrinkSlowRelays` now loses 70% of each drill.

**The replay did not tell its survey how long a drill is.** A length of zero looked like the shortest drill, so its sizes were held, and `TestTheSimulatorVotesAsTheRealRelaysDo` saw 0.66 where the simulator has 0.57. With the real length, the same commit gives 0.59.

**Thought through, and not built.** A size could be held whenever a smaller one got no larger part through, since a full line would. But a cheat's pairs with its accomplices among the witnesses look the same, so it could keep any size that it once had, and the bound above would go.

**The argument, checked** by a model that did not write it. It holds against that rule, and says nothing of others.

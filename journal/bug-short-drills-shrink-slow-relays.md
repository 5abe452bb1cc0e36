# With a short `probe_length`, a slow relay's capacity falls

Status: open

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

**Test.** A script of that tester shows it on real processes. `TestKnownBugShortDrillsShrinkSlowRelays` shows how a quarter that is lost in every drill compounds.

# With a short `probe_length`, a slow relay's capacity falls

Status: open

**Found by** the tester of the operator's tools. With drills of 150 ms, relays of 1 Mbit/s were founded at about half of their line and went on falling, even after `bandwidth` was raised. At the default of 1 s they held.

**Cause.** Not traced to the end. A build that printed every count showed that small cells are not the reason, as was first guessed: in one drill all of a relay's pairs were full, and in the next nearly all had about two thirds,
at full pace and with room. That fits a relay whose start differs from its peers' by some 40 ms, where a drill allows for an eighth of its length, here 19 ms. The machine was busy. A share under 83% then compounds,
since the next size is 1.2 times the result.

**Not tried.** A floor under the time for which padding goes on. A founding's turns are only a quarter longer than a drill, and a relay of an earlier release would still stop early, so both would need care.

**Test.** The script tester-operator/07 shows it on real processes. `TestKnownBugShortDrillsShrinkSlowRelays` shows how a quarter that is lost in every drill compounds.

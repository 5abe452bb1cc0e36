# The black box plays apps on conversations

**Problem.** The black box's sources were bare streams. Outboxes, keys and stored replies under kills had been checked on real processes only by testers' own rigs, which nobody else could run.

| Option | Verdict |
| --- | --- |
| Take over a tester's whole rig, of 2,000 dense lines in Python and Go | Its launcher, faults, streams, service and plain connections repeat the black box's. |
| **Add that rig's apps and their rules to the black box** | About 650 lines, and every fault of the black box now strikes under them too. |

That leaves out the rig's power cuts under apps, its commands, bans and withdrawals, and its comparison of the API's lists with one another.

**Results.** `bench/blackbox/record.sh` passed on seeds 1 and 2. On seed 1, its two runs had 5,435 of the apps' texts and files and 2,897 replies, under 452 kills and pauses of apps and 131 other faults.
A build whose `Queue` silently dropped 3 letters in 256 failed a run of 20 s, with six parts lost.

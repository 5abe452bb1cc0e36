# A few entries that died in turn ended a connection

Status: partly fixed

**Found by** the core tester, a model, with the script core/02. After three to five deaths in one epoch the client tried no further entry.

**Cause.** A visit had two stand-ins however many died. Its beacons lasted ten minutes, even if they were dead too. `TestCircuitsOutliveEntriesThatDieForGood` hid it, by handing out a new consensus after each death.

**Fix.** The client goes on along the shared list of eight while all that it has tried are absent or passed over. Beacons are never entries that are known to be silent, and are drawn again after 30 s without an answer.
The test now has eight deaths for each consensus, with the same limit of 3 s, and fails without the fix.

**A wrong step.** At first the fifth death cost 3.2 s. The first entry's link had closed after a minute, so the client hoped that it was back, and moved circuits there. A move now only asks it.

**Cost.** A network that blocks entries can lead a user through the whole list in one visit. It could already do that by feigning moves.

**Still open, and no fix is possible with today's protocol.** If the first entry and all its stand-ins die before the consensus drops any, the connection ends, and the user is told that no entry answers. `TestKnownBugEntriesRunOut` shows it.

In one history those nine are dead. In another the user's network drops their packets, and passes only those of its accomplice. The client sees the same, so a rule that reaches a tenth entry in the first reaches the accomplice in the second.
To ration further draws only slows that network down, and a stand-in that worked before it died proves nothing, since the network can block it later. Only a third party can tell the two apart. The next consensus does, and a signed word before it would be a new protocol.

**Two attempts in code.** Each passes `TestKnownBugEntriesRunOut`, and was undone.

| Once all stand-ins have failed | What broke |
| --- | --- |
| Use the second entry. | In `TestANetworkThatBlocksEntriesLearnsOnlyTheFirst`, 23 of 24 users showed their second entry to the network. |
| Go on drawing shared spares. | A network leads the circuit to whichever entry it lets pass. No test held that, so `TestANetworkThatBlocksEveryStandInGetsNoFurtherEntry` now does. |

That test first failed on 8 of 40 seeds with the code unchanged. Where two places of a list draw one entry, the visit's order decides which draws again, so the users of a small network can meet a few more than eight. Those are shared too, and the test now blocks them.

**Seen since.** In the script core/02, which kills 8 of 12 entries in turn, the open connection stalled at the eighth death in 2 of 7 runs, while new ones worked. In virtual time, with entries that are middles too, it stalled on 55 of 100 seeds, at the sixth to eighth death.
Each time, every stand-in on the list was dead or was one of that circuit's middles. A middle knows the exit, so the circuit may never enter there, while a new one draws other middles. The runs on real processes were not traced.
`TestKnownBugEntriesRunOutSoonerInASmallNetwork` shows it. No fix was tried: going past the list is the second attempt above, and keeping all stand-ins out of every path would leave a small network few middles, and depart from the published weights.

**Thought through, and not built.** A circuit could get one more shared spare for each stand-in that is one of its middles. A network that blocks the rest would then have that many more chances to meet its accomplice, in just the small networks where the fix would matter.

**The argument, checked** by a model that did not write it. It holds as a reason to reject that spare, which would loosen the bound on colluding entries. It does not show that no fix is possible.

**What a user can still meet.** If a user's first entry and all eight of its stand-ins die in one epoch, its connections end, and new ones fail until the next consensus. An open connection cannot enter through its own middles, so in a small network it can end sooner, as after 6 of 12 entries have died.

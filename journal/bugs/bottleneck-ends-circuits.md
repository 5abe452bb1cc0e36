# Many transfers on a slow line ended their circuits

Status: fixed

The tester of the core, a model, found it (the script tester-core/08). With 120 busy connections on a line of 100 kbit/s, half ended within six minutes. In simulation, 91 ended within ten.

**Causes.** Each circuit repeated its oldest cell as chat every 8 s, which together was more than the line. Acknowledgements waited behind those repeats. Legs were replaced for being late, and circuits moved between their two entries, which cost more builds. The lease also ignored data that came from the exit.
A link also asked for 128 legs at a time, whatever its rate. Those requests go ahead of all data, so they made other circuits late, which then moved and asked for four legs each. Most circuits that ended had moved, and had no leg yet.

**Fix.** On a crowded link, chat that would wait over 8 s is thinned, and no leg is replaced for being late. New data from the exit puts off the end of the lease, though not the tests of the other entry.
A link has no more unanswered requests for legs than it sends in half a second, from 16 to 128.

**Test.** `TestMostOfACrowdOfTransfersOutlastASlowLine`. Before the limit on requests, 5 to 35 of the 120 ended within ten minutes, over eight seeds. Now none does in 21 of 24 seeds, and at most 4 in the others.

**Answers that waited.** Those few had moved, and got no leg in time. The entry queued a middle's answer with the circuit's data, where one in ten waited for a minute or more. The client gave the leg up after 30 s, and asked again.
The answer now goes first, as its request does. Over 24 seeds, the legs given up fell from about 4,900 to 1,400, and circuits ended in none of them, where they had in two. Sending it as the circuit's chat gained nothing.
`TestALegsAnswerPassesOtherCircuitsData` fails without that.

**Heard, and ended.** One circuit still ended in 4 of 64 seeds. The two that we traced had heard their exits within the last 100 s, but none of their cells had been acknowledged for a lease.
For a lease after its link was last seen crowded, a circuit now counts any frame from its exit as new data. An entry that feigns a crowd gains nothing, since the tests of the other entry go on.
`TestACrowdedLineEndsNoCircuitWhoseExitIsHeard` fails without that in 5 of 8 seeds, and with it in none of 48. Counting only the frames that came while the link was crowded failed in one of those.

**Moves that starved the others.** A circuit that moved sent its stale chat ahead of all others, with its `Destroy`. The queue of one that stayed grew for seven minutes, and it ended eight after its exit had last reported a frame. A move now drops chat that would have waited over 10 s (`TestAMoveDropsChatThatWouldWaitLong`). Counting such cells at the entry, in a crowd, did not tell the two builds apart in every run, so that test fills one queue itself.

| 160 circuits for 20 minutes, 26 seeds | Circuits that ended | Seeds in which any did |
| --- | --- | --- |
| Before both | 192 | 24 |
| With the first form of the longer lease | 177 | 15 |
| With the longer lease and the drop | 37 | 9 |

**Work that grew with the delay.** That last row had four more causes, which a count of the cells on the line told apart.

| Cause | Fix |
| --- | --- |
| A test passes the circuit's own queue, so it wins. The 160 circuits moved about 1,500 times in 20 minutes, and often a third had no leg. | While both links are crowded, only circuits whose exits have been silent for 100 s are tested, a few at a time. They now move about 50 times. |
| A link counted as crowded only in moments, and never for downloads. That is probably why the same rule had gained nothing before. | Each direction is measured over 5 s, the inbound one from the entry's reports, and the verdict holds for 30 s. |
| Both ends repeat every 8 s, and only long cells were dropped. Short ones piled up for minutes, until the entry's link took no more chat. With no tests at all, 67 of 320 circuits ended. | A circuit keeps its newest few cells, and sends them in one turn. Long cells give way beyond a quarter of the link. So does long chat that a collapsing line has lost, which had gone first for six minutes. |
| The exit's prompt reports could be dropped for eight minutes, so a circuit that heard its exit took itself for unheard. | In a crowd, any frame starts the whole lease again. An exit that hears nothing ends the circuit itself. |

The expected failure is now `TestABottleneckEndsNoCircuit`, which passes on seeds 1 to 32. `TestABottleneckEndsNoneOfHundredsOfCircuits` and `TestACrowdOfDownloadsSettlesOnASlowLine` hold the other two cases.

**Rounds that outlast the lease.** A larger crowd waits over five minutes for one round of turns. Of 640 circuits on 100 kbit/s, 7 and 11 ended in two runs of 20 minutes. Of 1,000, 530 ended within ten.
Two rules in the client now make the length of a round immaterial. While a crowded link brings any circuit a frame from its exit, no circuit on it times out, unless two middles say that its exit is gone. And each sends one short frame out of turn every 100 to 150 s, so that no relay forgets it.
`TestABottleneckEndsNoneOfAThousandCircuits` was the expected failure, and passes on seeds 1 to 6. On real processes, none of 1,000 connections ended in ten minutes, with UDP or with TLS alone. Before, 17 and 619 did. Each figure is of one run.

**Over TLS.** The tester of that fix, a model, ran real processes. Over UDP none of 280 connections ended in ten minutes. Over TLS, 74 of 120 and 269 of 280 did once the line had shrunk, and 16 of 120 on one that was always slow.
It saw young tunnels with 70 kB unsent each. The causes were those of [a slow upload](slow-upload-stalls.md): tunnels were replaced for being late, each new one took any amount of chat, and the link took its own backlog for another's queue. Cells in a tunnel can be neither thinned nor passed.
A crowd now keeps one second of chat in a slow tunnel, and two packets of bulk while that chat waits. Its chat is thinned by the rate that is delivered, since an entry's controller believed six times that.
On real processes, none of 20, 120 or 280 connections then ended in seven minutes, in two runs of each. Nor did any with entries of cc7f4c5d, in one run, though the 120 then carried under a third as much. `TestACrowdKeepsAShortBacklogInASlowTunnel` finds a backlog of 65 s without the fix.

The expected failure for TLS also counted dials that were not yet open when the line shrank, and which a bottleneck may refuse. With the fix, up to 47 of its 280 were refused. `TestABottleneckEndsNoCircuitOverTLS` waits until all are open, and passes on seeds 1 to 8, but on the suite's seed it passes without the fix too.
Without that wait, 1 to 3 open circuits still ended in 3 of 12 seeds. Those that we traced, with an earlier form of the fix, had no leg when the line collapsed, and then waited minutes for a turn.
With the two rules above, that expected failure passes on seeds 1 to 12, as `TestABottleneckEndsNoYoungCircuitOverTLS`. Just before them it failed only on seed 11.

**What failed.** Putting off a timeout while the circuit's own cells were queued ended 114, since the oldest cell then starved. Stopping the moves on a crowded link left 1 to 3, but an entry can make its link look crowded, and could so keep its users' transfers.
More patience with unanswered requests gained nothing. Beside the limit, neither did fewer tests of the other entry, nor none while both links are crowded. One leg for each circuit on a crowded link did about as well as the limit, but one middle could then end a circuit.
Giving the circuits' chat every other packet of a crowded link, in turn with the requests, ended about eight times as many.
A window of seconds at the last known rate let 800 kB into a tunnel whose line had just collapsed, so it also has a fixed limit.
Keeping a long cell for each circuit with one cell a turn left some of 320 without progress for 20 minutes, and sending it in every turn ended a fifth of 640. Taking the exit's counts of frames as proof that it hears gained nothing.
Holding bulk back in a crowd, or asking the exit in the circuit's own turn, still ended over 550 of 1,000. Renewing only the circuits that awaited an answer ended up to 11, whose acknowledgements had waited for eight minutes.
Counting any packet from the entry as progress kept a crowd whose middles were all dead, since its own repeats crowd the link. `TestACrowdStillEndsOnceItsPathIsGone` holds that.

**Cost.** The renewals of 1,000 circuits take about an eighth of 100 kbit/s, so by arithmetic several thousand would fill it. In a lasting crowd, a circuit whose own path is dead can wait until the crowd has gone.
While both links are crowded, an entry that stalls a circuit keeps it for 100 s, or for as long as it passes some of the exit's frames. On a crowded link, a middle that swallows a leg keeps it until the crowd has gone. Under about 1 Mbit/s, many circuits that are built at once take more round trips. A circuit on a crowded link does not end while it hears its exit and is heard, however little it carries.

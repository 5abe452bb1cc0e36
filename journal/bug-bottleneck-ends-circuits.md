# Many transfers on a slow line ended their circuits

Status: partly fixed

The tester of the core, a model, found it (the script tester-core/08). With 120 busy connections on a line of 100 kbit/s, half ended within six minutes. In simulation, 91 ended within ten.

**Causes.** Each circuit repeated its oldest cell as chat every 8 s, which together was more than the line. Acknowledgements waited behind those repeats. Legs were replaced for being late, and circuits moved between their two entries, which cost more builds. The lease also ignored data that came from the exit.
A link also asked for 128 legs at a time, whatever its rate. Those requests go ahead of all data, so they made other circuits late, which then moved and asked for four legs each. Most circuits that ended had moved, and had no leg yet.

**Fix.** On a crowded link, a large chat cell that would wait over 8 s is dropped, and no leg is replaced for being late. New data from the exit puts off the end of the lease, though not the tests of the other entry.
A link has no more unanswered requests for legs than it sends in half a second, from 16 to 128.

**Test.** `TestMostOfACrowdOfTransfersOutlastASlowLine`. Before the limit on requests, 5 to 35 of the 120 ended within ten minutes, over eight seeds. Now none does in 21 of 24 seeds, and at most 4 in the others.

**Answers that waited.** Those few had moved, and got no leg in time. The entry queued a middle's answer with the circuit's data, where one in ten waited for a minute or more. The client gave the leg up after 30 s, and asked again.
The answer now goes first, as its request does. Over 24 seeds, the legs given up fell from about 4,900 to 1,400, and circuits ended in none of them, where they had in two. Sending it as the circuit's chat gained nothing.
`TestALegsAnswerPassesOtherCircuitsData` fails without that.

**Still open.** One circuit ended in one of 64 seeds (`TestKnownBugBottleneckEndsCircuits` with `-seed 1-64`). It had its legs and heard its exit, but none of its cells was acknowledged for four minutes, and two moves then took the rest of its lease.

**What failed.** Putting off a timeout while the circuit's own cells were queued ended 114, since the oldest cell then starved. Stopping the moves on a crowded link left 1 to 3, but an entry can make its link look crowded, and could so keep its users' transfers.
More patience with unanswered requests gained nothing. Beside the limit, neither did fewer tests of the other entry, nor none while both links are crowded. One leg for each circuit on a crowded link did about as well as the limit, but one middle could then end a circuit.

**Cost.** On a crowded link, a middle that swallows a leg keeps it until the crowd has gone. Under about 1 Mbit/s, many circuits that are built at once take more round trips.

# Many transfers on a slow line ended their circuits

Status: partly fixed

The tester of the core, a model, found it (the script tester-core/08). With 120 busy connections on a line of 100 kbit/s, half ended within six minutes. In simulation, 91 ended within ten.

**Causes.** Each circuit repeated its oldest cell as chat every 8 s, which together was more than the line. Acknowledgements waited behind those repeats. Legs were replaced for being late, and circuits moved between their two entries, which cost more builds. The lease also ignored data that came from the exit.

**Fix.** On a crowded link, a large chat cell that would wait over 8 s is dropped, and no leg is replaced for being late. New data from the exit puts off the end of the lease, though not the tests of the other entry.

**Test.** `TestMostOfACrowdOfTransfersOutlastASlowLine`. About 6 of the 120 now end within ten minutes.

**Still open.** Those six (`TestKnownBugBottleneckEndsCircuits`). About half of the line goes on the link's own resends, since its rate overshoots the line's deep buffer, and much of the rest on moves.

**What failed.** Putting off a timeout while the circuit's own cells were queued ended 114, since the oldest cell then starved. Stopping the moves on a crowded link left 1 to 3, but an entry can make its link look crowded, and could so keep its users' transfers.

**Cost.** On a crowded link, a middle that swallows a leg keeps it until the crowd has gone.

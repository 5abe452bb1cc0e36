# Readers, backlogs and one batch took an inbox past its memory

Status: fixed

**Found by** the testers of overload, the service and the stores (the scripts overload/06, overload/07, service/09 and stores/13).

| Cause | Fix |
| --- | --- |
| The API's pages had no budget, and no deadline. | A call waits for 12 MiB for each database that it reads, and keeps only its answer's size while it writes. A caller has 15 s for each 64 KiB. |
| Posted files took 512 KiB each. | They share 8 MiB. |
| A stalled source held 128 replies. | A write holds at most 64 KiB of them. |
| A batch was decoded before it was counted. | It is counted first. |

**Tests.** `TestSlowCallersShareTheMemoryForPages` and `TestASourceThatStallsInABacklogHoldsOnePiece` fail on fde07fa. `TestALongBatchIsRefusedBeforeItIsDecoded` covers the batch.

**Cost.** The default `memory` grows by 128 MiB, and a set one allows about 130 to 500 fewer connections. Two to eight pages are read at once, and fewer from several databases. A backlog of 4 KiB replies takes more reads.

# A small upload stalls on a very slow line

Status: open

**Found by** the tester of the fixes to circuits, a model, with real processes.

**How it showed.** `send -f` of 150 kB needs 75 s of a line of 16 kbit/s. It ended with "no progress for 5m0s", or was unfinished after 400 s. Nothing was lost, and the error was true. The line was `tc tbf` with a queue of about 5 kB.

| Case | Not saved in 400 s | With a client of cc7f4c5d |
| --- | --- | --- |
| TLS, since UDP is blocked | 8 of 11 | 3 of 5 |
| UDP, down from second 25 to 90 | 4 of 6 | 4 of 5 |
| UDP without an outage | 0 of 11, in 97 to 120 s | Not recorded |
| TLS at 32 kbit/s | 0 of 5 | 0 of 5 |

**Cause.** It has not been traced, and the two cases may differ. In both, the source sends far more than the file. Over TLS one sent 640 kB, and moved circuits between its entries six times, so the cause may be that of [a crowd over TLS](bug-bottleneck-ends-circuits.md).
Over UDP, two that failed had about half of their 2,200 packets dropped at the line, against 27 of 300 without an outage. No fix was tried.

**Tests.** `TestKnownBugSlowUploadStallsOverTLS` shows the first case in virtual time, on 8 of 10 seeds, with one entry and a queue of 1 s. In six of those the last attempt failed with "no middle relay". Given time, one upload took 18 minutes and sent 2.1 MB. With queues of 2.4 and 5 s it took 449 and 261 s, and over UDP 97 s at most.
The second case did not show in virtual time with one entry: with each of those queues, the file was saved in about 180 s.
`bench/bugs/slow-upload.sh` plays both cases on real processes, and stops each upload after 280 s, before `send` would give up. In its one run, 2 of 6 were unfinished over TLS, and 4 of 6 after the outage. With `CALM=1`, all 12 were saved in 104 to 120 s.

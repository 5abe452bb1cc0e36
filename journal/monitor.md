# One monitor for a stream's connection

The watchdog, the heartbeat, the byte meter and the verdict on a circuit each kept state of their own, above a circuit that was found by type assertions.
They are now one pure state machine with one timer, in `monitor.go`. Dialling, racing, lending and pausing stay beside it, since they do I/O.
That made the rules easier to find, but saved no lines, where we had guessed at 300.

This is the p99 and the longest wait of the senders that a fault hits, in seconds (`go test ./lab/replay -run FailoverAtPeak -failover-seed N`).
The last column also has wider windows, [shared transfers](many-files.md) and [the test after a receipt](lost-replies.md).

| Fault, seed | Before | The monitor alone | With later changes |
| --- | --- | --- | --- |
| Entry cut, 3 | 2.09, 2.99 | 2.10, 2.22 | 2.08, 2.27 |
| Entry cut, 4 | 1.89, 2.31 | 1.93, 2.30 | 1.78, 2.00 |
| Exit killed, 3 | 2.46, 2.86 | 2.45, 2.97 | 2.55, 2.89 |
| Exit killed, 4 | 1.74, 2.33 | 1.94, 2.63 | 1.71, 2.55 |
| A tenth paused, 3 | 2.69, 4.74 | 2.69, 3.42 | 2.57, 2.93 |
| A tenth paused, 4 | 11.36, 13.89 | 10.71, 11.69 | 3.18, 3.62 |

Before the test after a receipt, the later changes had longest waits of 6.8 and 26 s when the exit was killed.

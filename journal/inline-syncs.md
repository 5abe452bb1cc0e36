# Syncs that keep their thread

**Problem.** A lone inbox took 4.0 to 4.6 s for a GB in files of 1 MB, where the goal is 3 and the roofline 1.3. The runtime's monitor had 28% of that profile.
A sync takes 0.15 ms on our guest. But on one thread the monitor answers each by handing the thread over, and then polls up to 50 times.

| Option | Verdict |
| --- | --- |
| Raw system calls for the log, the witness and `PIECES`, while the process has one thread and the disk is quick | Built in d9ab7ca6, and taken out again. It saves under 1% of the whole system's CPU, which is not worth the price below. |
| **Ordinary calls** | Kept. |
| Timer slack for the monitor | Not built. It needs privileges, or else a call on every thread, which a build with cgo lacks. |
| Asynchronous syncs in the kernel | Not built. They would also move the sync's own cost out of the process's account, which is no saving. |

**The price.** Nothing else runs during such a call. So a disk that suddenly stalls pauses the whole process, with its metrics, where it used to stop only what needs the store.
After a call of over 2 ms, the next are ordinary for twenty times as long. A disk that is always slow therefore holds the thread for a twentieth of the time. Replicas keep all their threads, and never make these calls.

## What it gains

These are three alternating runs on a 32-core AMD EPYC guest. The first of the old code and the last of the new fell in slow spells.

| Load | Before | After |
| --- | --- | --- |
| `bench/inbox/cost.sh files --mb 600`, s a GB | 4.8, 3.8, 3.6 | 3.1, 3.1, 3.6 |
| Four uploads of 16 MB at full speed, s a GB | 4.4, 2.8, 2.5 | 2.4, 2.4, 3.0 |
| `--rate 150 --chat 700`, s a GB | 4.9, 4.7, 4.6 | 3.4, 4.5, 5.2 |
| Receipts' median there, ms | 8.6, 8.5, 8.5 | 12.0, 8.4, 9.3 |
| Their p99 | 23, 22, 22 | 27, 22, 23 |
| `bench/inbox/forwarding.sh --rate 5000 --for 8s`, µs a message | 223, 222, 221 | 213, 211, 228 |
| Receipts' p99 there, ms | 42, 40, 51 | 79, 38, 36 |
| [One machine's worth of the slice](inbox-beat.md), seed 9317: the inbox's CPU over the relays' | 0.375, 0.370, 0.366 | 0.356, 0.362, 0.368 |

So small uploads gain about a sixth, and an inbox in the cost run about 3%, which includes half a percent from padding the witness by one copy. The heavier loads mostly run on several threads, and gain nothing.
One slice of the new code ended with an attachment unanswered, after a drain of only 5 s.
We had expected the monitor to vanish, but it kept 15% of the uploads' profile. Each file has a connection, and accepting and closing those probably wake it.

## What failed

| Change | Result |
| --- | --- |
| A beat of 15 ms | In six pairs side by side, the slice's inbox took 4 to 19% less. But a message's median wait rose by 8 ms on average, and its p99 by 17. |
| Memtables of 8 MiB, with 24 MiB of garbage, since page faults were 7% of the slice's inbox | It took more in five of six pairs. |
| One thread that naps, at 5,000 forwarded messages a second | 181 µs in one run on a busy guest, with receipts' median at 149 ms. Two threads took 210, and four 179. |

**Forwarding still misses its 120 µs.** Its profile is flat: Pebble has 15%, the rules 15, the scheduler 13, sockets 13, sessions and the API 11, and allocation 10.
A filter for replies' keys could save 4%, but a large store has too many to read at its start, so we did not build it.

# Where a forwarded message's time goes

**Problem.** Three replicas of 67f89e29 on 32 cores levelled off at 32,000 messages a second, with cores to spare. The goal is 60,000, with receipts' p99 under 250 ms and at most 300 µs of CPU for a message.

**Method.** `bench/inbox/replicas.sh users --count 12000 --rate 60000` runs three processes with 24 shards, the users and their service on one machine and one disk. Every message is checked at the service and at its recipient.
The machine is a guest with 32 AMD EPYC cores. The profiles are Go's own, from a build that serves them.

## Before

These are three runs of 11 s at 222aeaa7, whose inbox is that of 67f89e29 but for bug fixes.

| | |
| --- | --- |
| The limit | A message needs [about 45 µs](cheap-replicas.md), so 60,000 a second need 2.7 cores. A receipt needs one round of syncs. |
| Carried of 60,000 a second | 32,200, 38,800 and 38,300, at 475, 391 and 401 µs each |
| Until the receipt | The medians were 1,650, 309 and 328 ms, and the p99s 10.7, 3.7 and 4.3 s. |
| Until the recipient | The medians were 5.7, 2.7 and 3.2 s, and the p99s 17, 14 and 14 s. |
| The phases, at 30,000 a second on 20 cores | The median receipt took 70 ms, the service's read 41, its reply 42, and the whole way 216. Each waits for a commit, as does the delivery. |
| Computing | The replicas used 19 to 20 cores, the users 5 to 6, and the service 1. |
| Waiting | Five or six cores were idle. Meanwhile 66 to 131 of a replica's threads and goroutines were waiting for a lock at any moment, and 80 to 520 of the users'. |
| For what | Two thirds to seven eighths of that was for the runtime's own locks: the heap's, as stacks grew and large buffers were made, and those of channels that thousands of goroutines selected on. `Inbox.mu`, our suspect, had 0.5% in a like run on 20 cores. |
| The tail | The backlog grew throughout. In the second half of a run, when all shards erased at once, writing and compacting the state took 39 to 45% of the CPU. |

So the cores were idle because of how work was handed on. A commit woke a goroutine for each of its messages and each of their recipients, and all of those took the same locks within a millisecond. When the system took the core from one that held a lock, the others slept.

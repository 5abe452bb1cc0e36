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

## After

**The goal of 60,000 is met, and the aim of 100,000 at 150 µs is missed.** These are three alternating runs of `--rate 60000 --for 8s` on a new store. Every message came once and in order.
What is carried counts the last message's way, so it stays a little under what is offered.

| | 67f89e29 | fc5026f2 |
| --- | --- | --- |
| Carried, in thousands a second | 35.2, 40.8, 39.1 | 59.0, 59.2, 59.1 |
| CPU for a message, µs, where the limit is 45 | 485, 410, 427 | 252, 250, 252 |
| Receipts' median, ms | 2,900, 1,110, 1,500 | 28, 30, 29 |
| Their p99 | 5,880, 3,800, 4,150 | 109, 100, 121 |
| The median to the recipient, ms | 3,460, 1,570, 2,030 | 87, 93, 90 |
| Its p99 | 10,700, 6,610, 7,980 | 233, 220, 247 |

These are single runs of 11 s at fc5026f2, with a profile, and with one replica's goroutines sampled five times a second.

| Offered | 60,000 | 80,000 | 100,000 |
| --- | --- | --- | --- |
| Carried | 59,300 | 74,000 | 78,600 |
| Receipts' median and p99, ms | 30, 106 | 147, 985 | 433, 3,660 |
| CPU for a message, µs | 254 | 251 | 229 |
| Cores computing: replicas, users, service | 15.1, 7.3, 1.5 | 19.1, 6.9, 1.1 | 19.0, 6.7, 1.3 |
| Cores idle, or waiting for the disk | 7.5 | 4.4 | 4.6 |
| Written, GB a second | 0.6 | 0.6 to 1.1 | 0.7 to 1.2 |
| Of a machine's eight lanes, those waiting for a commit's replicas | 4.4 | 6.0 | 5.8 |
| Those resting for the beat | 2.6 | None | None |
| Of its 24 replicas, those writing or syncing their logs | 7.2 | 4.6 | 4.9 |
| The tail | Commits that take longer | Sources begin to wait in line | 174 of a machine's sources are in line |

The profile at 60,000 has 243 µs a message.

| Part | µs |
| --- | --- |
| Writing to sources, which on loopback includes their side of TCP | 35 |
| Reading from them | 24 |
| Handing on their answers | 13 |
| HTTP and JSON | 23 |
| The store's rules | 48 |
| Raft, its log and the mesh | 37 |
| Writing the state, and compacting it | 39 |
| The scheduler and the collector | 23 |

**What stands in the way** is the cores and the disk together. At 100,000 a second, the present 229 µs and the load's 100 would take 33 cores. And the one disk that all three replicas share took at most 1.2 to 1.35 GB a second in any run.
An earlier build that wrote 17 kB a message carried 70,900 of 100,000 on that disk, with five cores waiting for it. With its stores in memory it carried 89,200, with one or two cores idle. A message now writes 10 kB at 60,000 a second, and up to 15 in overload.
In one trace of that earlier build, the Raft logs were 53% of the bytes, Pebble's own log 34% and its tables 13%.

## What changed at the front

The inbox's *front* is its sources' connections and its API. [The beat](the-beat.md) and the store changed in the same hours, so each row gives the part of the profile that its change touches. Figures are µs of the three replicas' CPU for a message.
The first four rows are single profiles at 30,000 or 35,000 a second on 20 shared cores, where one build varies by a tenth.

| Change | What it gains | What it costs |
| --- | --- | --- |
| **Errands.** Chat enters its lane with a callback, and one goroutine ends all of a commit's. A reader saves what it has at hand just before it waits. | With the next row, the savers and senders fell from 50 to 17, apart from their writes. | An errand can outlast its session, so hellos, which no line bounds, still have a goroutine. |
| **Fresh replies.** A connection that waits takes its replies from the commit that made them. | There is one operation fewer, and the recipient's median fell from 210 to 163 ms. | The lane spends 3 to 6 on it. A source at another machine still makes a call. |
| **Two seconds of garbage,** up to four times the live heap, on large pages | The collector fell from 35 to 14. | A busy process holds more memory, within its `memory`. See below. |
| **The courier.** A few goroutines write a commit's many answers, and a reply shares a receipt's write. | Handing on fell from 17 to 8. On 32 cores the total did not change by more than the noise. | An answer in a crowd waits 1 ms, and 10 more behind a source that does not read. |
| **Fitted threads.** A replica has twice as many as it keeps busy, and at least eight. | On 32 cores at 60,000 a second, a message took 261 and 265, against 340 and 297. The scheduler fell from about 20 to 10. | After a calm, a surge has eight threads for up to 200 ms, and they then double. Smaller machines see no change. |
| **Several pieces from one read.** A busy recipient had got 64 KiB from each commit. | Its backlog had set the recipients' p99, which was 1.2 to 2.2 s at 60,000 a second. In one later run it was 950 ms at 75,000. | A source that stalls holds up to 2 MB of a pool for 50 ms. |
| **The load.** Each user has a context, the meters are divided, and a stream wakes its receiver only for a reply. | The users fell from 137 to 85 on the 20 cores, partly by the higher rate. A third of their waits for locks had been for the meters. | |

The first three, with the store's first changes, were timed beside 222aeaa7 in the three pairs above. They carried 54,700, 56,700 and 55,300 of 60,000, at 301, 299 and 298 µs.

**A lone inbox** has errands, fresh replies, the garbage and the longer pages. These are three alternating runs of `bench/inbox/forwarding.sh --count 2000` on 32 cores, with the store's changes too.

| | 67f89e29 | 1e1ddb54 |
| --- | --- | --- |
| At 200 a second: medians to the receipt and the recipient, ms | 2, and 4 to 5 | 2, and 4 |
| At 10,000: µs a message | 273, 266, 282 | 234, 248, 238 |
| The most memory there, MB | 383, 382, 382 | 506, 502, 514 |
| Offered 50,000: carried, in thousands | 18.6, 18.3, 17.7 | 25.1, 24.3, 24.4 |
| Receipts' p99 there, s | 3.0, 3.3, 3.6 | 4.5, 3.9, 3.9 |
| The most memory there, MB | 716, 739, 739 | 1,101, 1,182, 1,230 |

## Options that were not taken

- **Reading new replies from the leader's state without a turn.** A prototype did so for 50 ms after a notice. But nothing confirms that the machine still leads, and the read contends with the commits. A read from the commit itself needs no such argument.
- **Writes that never block, made by the goroutine that ends the errands.** TLS takes its writer's lock to answer a key update, so a source that does not read could stop a whole shard's receipts.
- **Dividing `Inbox.mu`.** It became a lock that readers share, and that was enough.
- **Writing the API's JSON by hand.** All of JSON is 7 µs at the replicas.
- **A lighter client for the load.** It would be a second implementation of the protocol, and would check less.

We had expected large pages to matter most, since a miss of the cache is so dear in a guest. They came together with the garbage, and only the collector's part of the profile moved.

# What a small message costs an inbox

**Problem.** A lone inbox of dadca897 took about 300 µs of CPU to forward a message: to save it, hand it to the service, save the reply, deliver that,
and delete both. Its one commit lane was full at about 7,000 a second. The goal was 120 µs, and commits on several cores.

**Roofline.** We had put it at 18 µs. That is too low for a connection to each source. A message needs one read and two writes of different sockets,
which take 23 µs in the kernel on loopback, and 6 more in TLS.

**Method.** `bench/inbox/forwarding.sh --rate 5000 --for 8s` runs 2,000 uneven users, the service and the inbox, and checks every message.
The profiles are from `perf`, on four cores of a busy AMD EPYC guest, where the same build varies by a fifth.

## The result

**The goal of 120 µs was missed.** These runs alternated on a 32-core guest. The inbox had four cores, and its load four others. Two loads ran side by side for dadca897,
and four for the new code, on one disk.

| Offered a second | Carried | CPU for each, µs | Receipts' median, ms | Their p99, ms |
| --- | --- | --- | --- | --- |
| 5,000 to dadca897 | All | 349, 315, 331 | 84, 34, 44 | 211, 94, 123 |
| 5,000 | All | 256, 226, 237 | 13, 12, 13 | 54, 48, 196 |
| 5,000 through the library, whose service counts too | All | 232, 198, 224 | 13, 12, 13 | 84, 55, 52 |
| 10,000 to dadca897 | 7,700, 8,550, 8,260 | 257, 225, 232 | 626, 403, 474 | 2,030, 1,210, 1,390 |
| 10,000 | All | 200, 176, 192 | 22, 18, 21 | 118, 141, 153 |
| 22,000 | 14,300, 16,700, 15,500 | 183, 159, 175 | 63, 47, 54 | 323, 170, 175 |

## What each change gains

Each row is one part of the profile, before and after. The row for allocation overlaps with those above it.

| Change | Part | Before, µs | After |
| --- | --- | --- | --- |
| The cache of records keeps what is in use, up to 5 KiB each | Reads of Pebble | 24 | 8 |
| Sessions read new replies from that cache, without the lane's turn | The rest of those reads | 22 | 7 |
| JSON is read in one pass, by Go's second JSON package | Parsing | 21 | 4 |
| Savers and senders reuse their goroutines | Starting them, and growing their stacks | 14 | 2 |
| Transactions, streams and keyed hashes are reused | Allocating and collecting | 48 | 27 |

The old cache left out records over 640 bytes, which a stream's soon is, and was emptied whenever it filled. The 8 µs that stay look for each
reply's key, which is nearly always absent.

The cache lies beneath the rules, and takes in a commit whole, after its sync. So a reader without the turn sees one durable moment, and a failed commit leaves no
trace. A reader that misses anything starts again with the turn. Replicas and PostgreSQL never read so, since their process cannot know that it has the latest.

## Several cores

| Option | For | Against |
| --- | --- | --- |
| Several shards, each with a Pebble | It scales with the cores, and `init --shards` offers it. | Each has its own syncs, and an existing store cannot be split. |
| Several lanes on one Pebble, as on PostgreSQL | No new mechanism | A read of the log must visit every lane, and backups need one order of commits. We did not build it. |
| **The next commit's rules run while the last is written** | No change of format, and nothing changes at a light load | Two cores at most, beside those that read, parse and send |

The head start begins after a commit of 1,024 rows. It reads that commit's writes, and takes in operations until its own turn comes, so nothing waits longer
for it. If that commit fails, or another comes between, the operations are run again. Its own gain is not shown: our only runs without it were on a crowded machine, and disagreed.

## One thread or several

A process on one thread [sleeps between beats](inbox-beat.md). With several, each packet wakes one, and the scheduler takes 25 µs a message. So the commit
"Keep a lone inbox on one thread until that is nearly full" raised the limit from 0.75 of a core to 0.92. At 5,000 a second the cost fell to 166 to 197 µs,
where dadca897 took 290 to 309. But receipts' p99 was 164 to 245 ms against 101 to 188, so we took it out again.

That try also showed that CPU time hides a need on a crowded machine. An inbox that was far behind carried 5,700 a second, where one with the lower limit
carried 12,700. So an inbox now also takes all its threads when its commits come late.

## A surge

A message of one piece no longer waits for the uploads' memory, nor a page of small replies in their queue. While chat is late, a commit takes only one operation of bulk.
The scenario now has a client host for every 750 users. These runs of `sudden-surge --users 3000` had `--epoch 1h --warm-up 15s`, and lost nothing.

| Case | Chat's p99, s | Its p99.9, s | The goal |
| --- | --- | --- | --- |
| `--chat 0.35`, seed 7, on four cores of a busy guest, before the last changes | 2.3 | 3.0 | |
| Seeds 9100 to 9102, on five cores each, with five testnets on one guest and one disk | 6.2, 7.1, 5.0 | 6.7, 7.7, 5.6 | 1.5 and 2.5 |
| All the chat, seed 9103, beside those | 37.6 | 40.4 | About 27 |

**Both goals were missed.** The slowest messages were saved in time, and then [waited for the service to read them](lagging-readers.md). That entry has the mend, and dadca897's figures beside it.

## Erasing without a stop

Every ten seconds an erasing opened Pebble anew, since its manifest lists the keys and times of old tables. At 5,000 messages a second that held all commits for 50 to 75 ms, which set the receipts' p99.
Pebble has no call for a new manifest, but begins one when that lists more changes than there are tables. So a busy store now flushes up to four times, and sees that the old files are gone. An idle, large or damaged store is opened anew as before.
Leaving the manifest until a later erasing would have been simpler, but weakens the promise.

| Change | Figure | Before | After |
| --- | --- | --- | --- |
| No stop | The longest commit during an erasing, where a sync takes 5 ms | 154 to 160 ms | 21 to 22 |
| A consumer's page comes from the cache of records | Its part of the profile of a testnet's inbox at `peak` | 7% | Under 3.5% |
| [Gathered pieces](bodies.md#gathering-pieces) | The part of the log's writes and all syncs there | 15% | 12% |
| All three | That inbox's cores for each Gbit/s, in one run under the profiler | 4.4 | 3.9 |
| All three | Receipts' p99 at 5,000 a second, ms | 78, 33, 178 | 34, 32, 77 |
| All three | CPU for each message there, µs | 238, 227, 250 | 223, 213, 259 |

So the cost of a forwarded message has not measurably changed. Of about 225 µs, Pebble takes 57, sockets and the scheduler 49, sessions 36, the rules 26, the API 19 and TLS 18. Even a free database would not reach the goal.

## What failed

- Memtables of 4 MiB were to stay in the processor's cache, and took 214 and 222 µs against 207 and 208.
- Two threads in place of four took 196, 185 and 231 µs, but the p99 was 46, 45 and 68 ms, beside the last rows above.
- We expected sorting a commit's rows to halve the 19 µs in Pebble's memtable, whose search starts from the last key. It left 20.
- We blamed the memtable's cost on small pages. A build without cgo has it in huge ones, and took 218 µs against 216.
- A pool of buffers for the API's answers dropped the large ones, so a service that was behind cost 5 µs a message in place of 2.5.

## What is left

Reading the sockets once a beat, from a poller of the inbox's own, could save the scheduler's part on any number of threads.

A message still writes about eight rows, three of which are its streams' whole records. Pebble takes about 40 µs for those, with its log, flushes and compactions.
A log of our own could hold only the changes, and most messages would be deleted before they reached Pebble. That needs a new format, and new rules for damage and erasure.

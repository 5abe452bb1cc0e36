# What replicas cost

**Problem.** Through three replicas of 81d37841, a GB that was uploaded, read and deleted took 28.6 s of CPU, and a forwarded message 448 µs. The goals were 19 s and 330 µs, and then 10 s and 250 µs with bodies out of the Raft log.
A new inbox now has 24 shards in place of six. With those, a GB took 35 s, and three cores carried only 3,600 messages a second.

**Method.** `bench/inbox/replicas.sh` runs three processes on one disk. They and their load shared three cores of an AMD EPYC guest, whose load average was from 30 to 1,200.
The goal for messages was set at 10,000 a second, which does not fit there. The profiles are from `perf`.

## The result

**Files meet the first goal at the rate for which it was set, and messages miss it.** Both second goals are missed. These runs alternated.

| | 81d37841, six shards | 24 shards | Six shards |
| --- | --- | --- | --- |
| `files --mb 2000 --rate 125 --fetch`, s a GB | 30.9, 30.8 | 18.4, 17.3 | |
| The MB a second that those carried | 76, 102 | 110, 124 | |
| The same with `--rate 100` | 29.4 | 20.2 | 17.7 |
| `users --rate 5000 --count 1000 --for 24s`, µs a message | 445, 372, 446 | 416, 406, 424 | 360, 308, 353 |
| Receipts' p99 there, ms | 697, 1,090, 594 | 1,090, 762, 945 | 351, 1,230, 584 |

The cores were full, or nearly, in every run of messages. A process that is short of CPU batches more, so the lowest figures are from runs with long waits. At 7,000 a second, one run with 24 shards took 354 µs, and 81d37841 took 341.

Beside 107 MB a second of files, 500 messages a second had a p99 of 222 ms, and beside 80 MB of 176 ms. Those are single runs. With that chat, the CPU for a GB was 20.5 and 27.0 s.

**The roofline.** A minimal replicator takes 6.3 s a GB, so files are at 2.7 to 2.9 times that. A message needs about 45 µs, mostly for sockets and TLS, so messages are at seven to nine times.

## What each change gains

Each row adds one change to those above it. For files, the two builds ran side by side once, with twelve shards and 50 MB a second. For messages they ran in turn, with nine shards and 3,000 a second, where the first build took 724 µs twice.
One build varies by a tenth from run to run, so the profile is the better evidence for messages.

| Change | s a GB, before and after | µs a message | In the profile |
| --- | --- | --- | --- |
| A replica under 8 MB keeps its rows in two files. Each erasing had written a dozen, several times. | 31.1, 28.4 | 710, 720 | With 24 shards, flushes and compactions fell from 16% to 4%. |
| A whole piece is read without a round trip to a peer. | 30.7, 29.0 | | |
| A link's TLS records share system calls. | 28.2, 27.6 | 653, 727 | Packets for a GB fell by 45% with this and the last. |
| A busy machine's shards commit on one beat. | | 700 | |
| The state holds its latest writes in memory. | 26.2, 25.8 | 648 | Writing to Pebble fell from 13% to 5%, and bytes written by a third. |
| A long log is written past the system's cache. | 28.3, 28.3 | | |
| Both peers' frames share one copy of an entry. | 34.4, 35.0 | | Encoding fell from 2.9% to 0.7%. |
| A follower's pieces are written past the cache. | 26.8, 25.8 | 629 | |

Direct writes to the log showed no gain in that pair. They stay since a plain loop of 400 kB writes and syncs took 165 and 209 µs each with them, against 293 and 344. Sources that go to their leaders, which came earlier, cut the bytes between peers from 2.7 GB to 2.0.

## What they cost

- **The beat** is 10 ms from 1,000 of the sources' operations a second on a machine, and 20 ms from 2,000. It is twice that with more than twelve replicas. Going from 20 to 40 ms saved 7% in one run, and raised the median receipt from 37 to 64 ms and delivery from 191 to 311.
  A calm machine has none, and a commit of 256 KiB waits for none. On a busy one, a service that makes one call at a time makes one in a beat.
- **Held writes** share the log's memory, and reach Pebble when the log is cut or an erasing begins. A killed process replays more of its log. With under 2 GB free nothing is held, so a full disk shows at once.
- **Two files** mean that a damaged block keeps more of a small replica from being compacted. Such a replica is refilled anyway.
- **A leader that has been cut off** can serve whole pieces of a download that has begun, for the 2 s until it gives way. The bytes are right, though the file may just have been deleted.

## Bodies out of the log

The commit "Prototype: write each piece once, and keep only its pointer in the Raft log" has each replica sync a piece to its slots, and then log only the pointer. The state later takes those slots over. The next commit removes it.

| Two comparisons, the second side by side | Bodies in the log | Written once |
| --- | --- | --- |
| s a GB | 22.6, 22.1 | 23.5, 23.0 |
| GB written for each | 5.9, 5.4 | 3.4, 3.4 |

We had expected a third less CPU, since copying had been a quarter of an earlier profile on another machine. Here copying is 7%, and a direct write takes little. Each append gained a second sync, which costs as much as the write that it saves.
The prototype also cannot read its log back, and a slot can be moved or used again while the log still names it. It would be worth finishing where the disk's bandwidth is the limit.

## What failed

- Zeros written ahead of the log halved the CPU of a 12 kB append in a plain loop, since its sync no longer lengthens the file. With real records of 30 kB it took 540 and 517 µs a message against 536, and wrote half as much again.
- We guessed that copies were the cost of files. Sleeping and waking are 21% of that profile, AES 10%, copies 7% and checksums 4%. The runtime's monitor alone is 8%, since every sync wakes it.
- Runs of 10 s spent up to 14% on touching the heap for the first time, so the result's runs are longer.

## What is left

A commit costs about 1 ms on the three machines together, and three idle processes with 24 shards take 0.35 to 0.4 cores. One log for all of a machine's shards would make one sync in a beat in place of 24, but erasing and moves work by a shard's folder.
A later profile at 5,000 messages a second was flat. Writing and syncing logs took 14%, the scheduler and its monitor 14%, the sources' connections 12%, the rules 10%, the service's API 10% and Pebble's own work 4%. We changed nothing for it.
With `GOMAXPROCS=2` in place of 6, one pair of runs on shared cores took 16% less CPU, but receipts' p99 rose from 386 to 1,040 ms.
A message still logs 3.6 kB, most of it three whole records of streams.

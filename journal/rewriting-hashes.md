# Rewriting hashes: why a message cost more as the store grew

## The problem

At 2,500 messages a second in each shard, compaction took 18 µs a message in a new store of 67f89e29, and 221 after two minutes. Of the rewritten bytes, 88% were the hashes that recognise retries.
A forwarded message leaves about 130 bytes of those, in two and a half rows whose keys are random or spread over the streams. So every merge into Pebble's last level rewrites all of them.
An overloaded lone inbox fell from 80,000 to 38,000 messages a second within a minute.

We set out to build a layout in which an erasing does not rewrite the hashes. **It would gain little, and would date deleted messages, so they are still rewritten.** The growth had other causes.

## The result

These are single runs on 20 cores of a shared AMD EPYC guest, whose load average was from 90 to 250. Both builds have [lines](lines.md), and the later also has the other work on the service's speed.

**Ageing.** Three replicas with 12 shards and stores in memory forwarded 30,000 messages a second among 2,000 users for 210 s. So each stream had as many messages as in ten minutes at 60,000 a second among 12,000. All arrived once and in order, and receipts' p99 was 76 ms.
In steps of 30 s, a message took 183, 187, 209, 221, 225, 220 and 220 µs. So the cost rose by 19%, and was level from the second minute on.

**Overload.** 8,000 sources offered 300,000 keyed messages a second for a minute, and a service answered what it could. These are thousands saved in a second, in steps of 5 s. Nothing was drained or checked afterwards.

| | Before | After |
| --- | --- | --- |
| A lone inbox | 74, 60, 59, 50, 47, 48, 41, 31, 30, 29, 27, 28 | 75, 93, 86, 84, 56, 67, 77, 65, 70, 73, 81, 69 |
| Three replicas, with stores in memory | 97, 216, 168, 147, 135, 118, 121, 102, 150, 98, 117, 130 | 159, 248, 215, 212, 346, 199, 224, 219, 232, 255, 244, 208 |

That lone inbox saved 87% as much in its last 20 s as in its first. Three runs of slightly earlier builds gave 78, 69 and 83%. It reads its backlog's messages and replies back from Pebble, in the one lane that also saves.

A later run of that load on 32 quiet cores saved 87, 83, 65, 71, 61, 70, 69, 60, 65, 67, 62 and 65 thousand a second. So its last 20 s had 84% of its first 20, and 75% of its best 5 s.
By the end, the lane spent 2.3 of every 10 s reading replies that their sources had taken, some 12 s after they were saved. Reading those rows on other cores beforehand is left to try. It needs a cache that can be filled while a commit writes.

## What grows in memory

Over ten minutes at 20,000 messages a second, three replicas grew from 4.4 to 7.2 GB. **That is mostly Pebble's caches filling.** Their default `memory` is about 15 GB each, of which the stores may use 2.5.
In one run of `bench/inbox/replicas.sh users --count 12000` at that rate on 32 cores, two machines had `memory = "2 GiB"`. The figures are MiB, after one minute and after six. All 7.2 million messages arrived once and in order.

| `memory` | Live in Go's heap | All that Go holds | Outside Go | Resident |
| --- | --- | --- | --- | --- |
| 2 GiB | 160, 187 | 898, 1,035 | 124, 232 | 1,022, 1,267 |
| 2 GiB | 156, 190 | 907, 1,067 | 126, 222 | 1,033, 1,289 |
| The default | 343, 467 | 1,383, 1,471 | 216, 599 | 1,599, 2,070 |

The first two were still growing slowly, towards the collector's limit of 1,163 MiB and the stores' 341. From the second minute to the sixth their CPU rose by 18 and 20%, and the third's by 2%.
With 384 MiB, 200 users and 3,000 a second, each machine rose from 263 to 272 MiB in nine minutes, and stayed there for the last two. Its heap profiles showed nothing that piles up.
There the growth in CPU was compaction, by 9% of the whole. Adding replies, whose streams had passed 4,096 keys, grew by 2%. A run with 2 GiB on each machine at 50,000 a second did not end within its time, and left no figures.

## What must be rewritten

A row that an erasing leaves alone lies in a file of its own time. Its key names its stream, or is listed in that stream's trail. So the file says when the stream sent or got a message, long after that was deleted.
A file of recent hashes hides this only if it always covers a long time, and then it is as large as what it was to spare. Writing in place dates nothing, but ten seconds of random keys touch nearly every page of a shard of this size.

An erasing is followed by a rest of twenty times its length. So its cost stops growing once it takes half a second, and what grows from there is the time until deleted text leaves the files.

## The layouts

`BenchmarkAgeing` in `embedded` makes one replica's reads and writes for ten minutes of 2,500 messages a second, among 500 streams of uneven activity, without waiting. It erases after 35 µs for each message that the store has had.
These ran side by side once, on a shared AMD EPYC guest. The commit "Prototype: leave the hashes out of an erasing" has the variants. Each has the filter and the resting flushes described below. The last three have blocks of 16 KiB without compression, and no compactions for reads or deletions.

| Layout | µs a message on one replica | Of those, compaction | First minute | Minutes 7 to 10 | Deleted messages are dated |
| --- | --- | --- | --- | --- | --- |
| As in 67f89e29 | 42.6 | 16.6 | 32 | 46 | Until the next erasing |
| The same, with a last level that is cheaper to rewrite | 36.1 | 11.9 | 27 | 38 | The same |
| Texts erased every 10 s, and hashes on the old schedule | 38.6 | 12.5 | 27 | 42 | The same |
| Hashes left to Pebble's own compactions | 31.9 | 6.6 | 23 | 36 | For good |

So the promise costs 4 µs on each replica, and giving it up does not even make the cost flat. The third row would erase a large store's texts sooner, for 2.5 µs. It needs a second schedule on each replica, which a stop and a crash must honour, so we left it.

## What each change gains

| Change | Gain | Cost |
| --- | --- | --- |
| Shards erase in turn. | At 10,000 a second, receipts' p99 was 118 to 119 ms in three runs, against 129 to 153. | None found |
| A replica lets 12 flushes wait for its next erasing. Pebble had rewritten everything after every second one. | A growing shard took 292 to 307 µs a message, against 325 to 351. | A read that finds an old row looks in more tables. |
| A replicated shard's commit takes 1 MiB of chat, and not its machine's share of that. | One shard at 7,000 a second had a p99 of 131 to 152 ms, against 624 to 1,080. That prototype also took more deletions, which [lines](lines.md) now do. | None found |
| A Bloom filter in memory answers for keys and texts that are new. Pebble uses no filter in its last level, and searches each level above. | Pebble's reads took 4 µs a message in the first minute and 16 in the last three, against 12 and 33. | Up to a 16th of the store's memory, and a walk over the hashes whenever the reads that it misses have cost as much |
| Held rows have a flat index, and are sorted by their first bytes. | 9.5 µs against 18.3 | None found |
| The last level has no filters. A replica has blocks of 8 KiB, and makes no compactions for reads or deletions. | The last saved 4 µs on each replica in the first minute. The others saved about 2 throughout, with blocks of 16 KiB. | A damaged block takes twice as many of a replica's rows. |
| A replica holds its writes while it erases. | One flush fewer for each step. We did not time it alone. | None found |
| A backlog has its own part of the cache, and does not put off the filter. | An overloaded lone inbox's reads took 5.3 µs a message, against 11.8. | A 16th of the store's memory |
| A lone store makes two compactions at once while 2 GB are free. | Its first erasing under overload took 4 and 7 s in two runs. It had taken 25 s in one, and not ended after 50 in another. | Up to one more core |

The first three rows are from prototypes on 67f89e29, with eight cores. The reads and the held rows are from `perf`, in ten minutes of three processes with two shards at 5,000 a second, once for each build.

## What failed, and wrong guesses

- **We took the erasings for the growing cost.** They are bounded by their rest. Pebble's own compactions and the reads that find nothing were not.
- **A level between the first and the last** (`LBaseMaxBytes` of 24 MB) wrote up to a quarter more in ten minutes, since each erasing then merges twice. Over 40 minutes, 32 and 48 MB gained nothing either.
- **Blocks of rows in place of columns** made compaction 22% cheaper. That older format has no checksum on a table's footer, and blanking a damaged table cannot read it.
- **No compression in the last level** saved 2.5 µs on each replica, and we first kept it. But it wrote a quarter more to the tables, and the disk is a busy service's first limit.
- **Larger blocks in a lone store,** with short records, let one damaged block take 80 streams, and a test of damage failed. A lone store cannot be refilled, so it keeps 4 KiB.
- **A memtable of 6 MB** took more in flushes than it saved in insertions.
- **A part of the cache for replies alone** spared no read. Under overload, sources take their replies seconds late.

## What is left

- **Forgetting a key takes a read.** Once a stream has had 4,096 keyed replies, each new one reads the oldest key's row for its serial, which takes about 20 µs on the leader. Over 40 minutes of the benchmark, the bytes of tables stayed at 1,200 to 2,300 a message, but the CPU rose from 34 to about 70 µs until nearly every stream had come so far. A mark in the trail for keys whose serials ascend would spare seven reads in eight.
- **A large store erases late,** after twenty times as long as rewriting it takes.
- The filter is given up beyond about 2 GB of hashes in a shard.

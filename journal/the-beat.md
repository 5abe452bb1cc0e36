# When replicas batch, and whom their news wakes

**Problem.** In 67f89e29 a machine had a beat of 40 ms from about 700 messages a second, however idle its cores were. At 5,000 a second on three replicas with 32 cores, a message reached its recipient in 170 ms, where 81d37841 took 63.
Each commit also woke every other machine with its news, and each machine heard as many announcements as there are machines times shards.

**Method.** The processes, 24 shards and `bench/inbox users` with its service shared 32 otherwise idle AMD EPYC cores and one virtual disk, with ext4 and no journal. Stairs lasted 5 to 7 s, and every message was checked.
The builds also timed their commits and syncs. Each figure is a single run unless it is given several times. One build's CPU varies by a tenth, and its p99 by half.

## The result

These are three runs of 5240d4e8. The host kept its cores waiting for 92, 187 and 6 s in them, so the third is the fair one. The runs of 81d37841 came between them, with waits of 4, 35 and 9 s.

| At 5,000 a second | 81d37841 | 5240d4e8 |
| --- | --- | --- |
| Receipts' median, ms | 14, 20, 13 | 16, 18, **7** |
| The recipients', ms | 74, 103, 69 | 54, 58, **22** |

For the number of machines, each had 1,000 messages a second, four thirds of a core and eight replicas. With all 32 cores, three would have no beat and cost more than 24 do.

```sh
GOMAXPROCS=4 SHARDS=8 taskset -c 0-3 bench/inbox/replicas.sh users --count 1000 --rate 3000 --for 9s
GOMAXPROCS=4 SHARDS=64 MACHINES=24 bench/inbox/replicas.sh users --count 8000 --arrivals 3000 --rate 24000 --for 9s
```

| | 3 machines | 24 machines |
| --- | --- | --- |
| CPU, µs a message | 724, 638, **579** | 925, 872, **818** |
| Receipts' median, ms | 20, 20, **16** | 1,630, 2,470, **47** |

So 24 machines cost 1.3 to 1.4 times what three do. The two long waits were all before the receipt, presumably in the load, which had only four threads. An idle machine among 24 took 0.12 cores in an earlier run, and one among three with 24 shards 0.15.

## The beat

A machine's beat follows the load on its CPUs. It has none up to 30% of them, and 20 ms from 55%. Between those it grows with the square, and it takes about a second to follow, since a longer beat lowers the load.
The load is the larger of two shares. One is that of the machine's CPUs which is not idle, and counts neighbours and what a host takes. The other is that of the process's allowed threads which it uses, and shows a container's quota.

A machine whose sources make under 200 operations a second has no beat, since callers that wait for each other would only be slowed.

| At 5,000 a second | Receipts' median, ms | The recipients' | CPU, µs a message |
| --- | --- | --- | --- |
| 81d37841, which has no beat | 13, 14 | 69, 73 | 2,330, 2,390 |
| A fixed beat of 10 ms | 15 | 56 | 1,840 |
| The same with zeros ahead of the log | 14 | 55 | 1,760 |
| Those zeros and no beat | 11 | 43 | 2,340 |
| The rule, which chose 4 to 8 ms, with all changes to the log and [replies from their commit](time-of-a-message.md) | 9, 10 | 32, 35 | 2,010, 2,080 |

**So a light load costs far more CPU than in 67f89e29,** as long as that CPU is idle.

| At 60,000 a second, two stairs each | Receipts' median, ms | Their p99 | CPU, µs a message |
| --- | --- | --- | --- |
| 40 ms, with all shards at the same moment | 200, 131 | 599, 420 | 310, 300 |
| 40 ms, each shard at its own | 80, 97 | 287, 297 | 276, 280 |
| The same in a later build, whose logs are cut at 12 MiB | 84, 71 | 306, 289 | 242, 258 |
| That with 25 ms | 45, 41 | 155, 133 | 237, 242 |
| That with 12 ms | 49, 53 | 156, 156 | 238, 247 |

We had expected a longer beat to save CPU there, and shards that commit together to share packets. But such commits take 20 ms by themselves, their entries fill packets anyway, and 72 syncs at one moment queue for the disk.

## The log

At a light load the limit was the disk's 55,000 requests a second, since a sync made four or five. These plain loops wrote 8 kB and synced.

| | 3 files: ms a sync | 72 files: syncs a second | CPU, µs a sync |
| --- | --- | --- | --- |
| As in 67f89e29 | 1.7 | 14,000 | 244 |
| After `fallocate` | 1.1 | 15,000 | 210 |
| Over zeros | 0.85 | 19,500 | 178 |
| Over zeros, and without writing the synced length | 0.55 | 30,000 | 122 |
| The same with `O_DSYNC` | 0.53 | 27,600 | 131 |

- **Zeros** go ahead of a log whose records have under 16 KiB on average. They double its bytes, which is why they had [gained nothing with 30 kB](cheap-replicas.md#what-failed). At first any record under 32 KiB left them, and that cost bandwidth at 60,000 a second.
- **The synced length** of a log over 64 KiB is written at most twice in a tick of 50 ms. On 20 shared cores without a beat, the receipts' median was 13 ms before, 11 with zeros, and 8 with the length in every 16th sync.
  Damage in that last tick shows by any whole record that follows it. If it takes all of them, and the process has died within the tick, the log looks torn. The replica is then one that has gone back, and catches up before it counts.
- **Cuts** come at up to 12 MiB in place of 4 on a machine with many replicas, if its memory and its disk have room. More rows then die before they reach Pebble. At 50,000 a second, the disk took 13.1 and 13.5 kB a message against 14.5 and 15.2, and the p99 was 190 and 182 ms against 244 and 227.
  Three processes held 1.5 GB more at that rate, and one that is killed replays more.

A tick at first wrote that length on the replica's goroutine with nobody hearing for it, so a disk that hung there would have held up the shard. That was found by reading.

## News

Every machine still gets all of a shard's news, in order. But a commit wakes only those that have called for that stream or read that shard since they were last woken. Bans and other rare changes wake all.
The rest get it with their next frame, or after 10 ms for each other machine, and within 200 ms. **So a service may hear that much later that a source has connected or taken a reply.**

An announcement comes back to its own machine from every shard, and goes to the others by way of four. The routers' heartbeats leave at the same moment by every machine's clock, and a link pings only when it is silent.

## What was not built

- **One log for all of a machine's shards** would sync in about 0.6 ms where 72 logs take 2 to 4. But it saves no bytes, and bytes are the limit under load. After a power cut a shard's folder would no longer be whole by itself.
- **Compressing entries** with S2 saved 21 and 26% of two logs, for 2 ns a byte. Every replica would first have to be upgraded.
- **Logging only a record's changes** would save most of the 1.8 kB of streams' records among a message's 3.2. But a snapshot relies on an entry's writes not depending on what they replace.
- **Sending a reply's news only to those that wait** would save about 0.8 µs a message for each machine. A mistake would then hold a reply back for good, where it now costs 200 ms.
- **Telling followers of a commit only with the next entry** would save four of a commit's ten frames. But a follower would apply a deletion up to 100 ms later, and might stop before it had.
- **Closing a cut log's file on another goroutine** would take 2 to 8 ms from each cut, which is under 1% of a replica's time.

## A refill under load

With the stores in memory and 20 shared cores, 8,000 sources had up to 100 keyed messages each under way. One machine was stopped and emptied, and was whole again within 11 s of its start. These are single runs of 35 s, in steps of 5 s.

| | With the refill | Without |
| --- | --- | --- |
| Receipts a second, in thousands | 116 to 209 | 109 to 194 |
| The service's reads a second, in thousands | 28 to 47 | 45 to 70 |

The sources' own program was the limit in the second run, so neither shows the inbox's best. The service loses a third. In the first run the refilled machine also gave up its leads again, and had only one back by the end.

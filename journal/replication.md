# Replicating the store

## The problem

When an inbox's database machine died, every source waited until a person promoted a standby, and a primary on an old disk could lose saved messages.
We wanted a store that outlives one machine by itself, resumes within 3 s, loses nothing to an old or empty disk, and still erases what is deleted.

`inbox/internal/store/replica` is that store, as a `kv.DB` for each group of three.

## The engines

A prototype at commit dadca897 ran three replicas and the load on six busy cores, with one disk, loopback and no TLS. It appended messages of about 400 bytes to 400,000 uneven
streams, and read and deleted them. Each cell is the worst of three runs, or of two for faults.

| | etcd raft 3.7.0 | hashicorp/raft 1.8.0 | PostgreSQL 15, Patroni 3.0.2 | NATS JetStream 2.15.3 |
| --- | --- | --- | --- | --- |
| At 35,000 a second: messages a core, p99 | 13,600, 44 ms | 12,600, 53 ms | 13,100, 154 ms | 9,000, 172 ms |
| Carried of 100,000 offered | 99,500 | 99,500 | 68,400 | 55,600 |
| Longest wait after a kill, a pause | 1.6, 2.2 s | 2.9, 3.6 s | 29, 30 s | 6.2, 7.7 s |
| Deleted text is erased | by a log cut | by a snapshot | not by `VACUUM FULL` | not by a purge |
| One returns on an old disk, beside one that is behind | silent loss | silent loss | loss | up to 39% missed |

So cost did not decide. We took etcd's library because it failed over fastest and does no I/O, which lets us guard it from outside and simulate it.
The leader runs the store's rules and replicates only their writes, since the rules use clocks and randomness.

## The guard

No machine can tell that its own disk is old, so every start is suspect.

**The first guard was unsafe.** It asked both peers for their term and their log's end, and then cast no vote in those terms or below those ends. It lost none of 145,206 messages
in 45 random rollbacks, and we believed it. A model check then showed that a late acknowledgement from before the rollback makes a follower panic or apply an entry that was never committed.
After two bad disks in turn, a late vote gives a term two leaders. Around the real `RawNode`, it failed 240 of 2,000 random runs.

The rules in `core/guard.go` passed those runs, and every state of the model: 88 million at three terms and two entries. The simulation takes each out in turn.

| Rule | What the simulation finds without it | First seed |
| --- | --- | --- |
| 1. One link for each pair, and nothing from an earlier one | A follower is told to commit an entry that it lacks. | 8 |
| 2. Wait for both greetings | Two states differ. | 6 |
| 3. Take the peers' terms, and spend the vote | Two states differ. | 1 |
| 4. No vote below the peers' ends | Two states differ. | 0 |
| 5. Step down on overrating a peer | As without rule 1. | 0 |
| 6. The token follows every sync | Two states differ. | 1 |

At first, random faults did not find rule 3's failure in 80 s of seeds. The storm now has one planned fault: it pauses a leader until there is another, and then rolls the third machine back.
Nor did they find the deadlock that rule 4's new greetings end, which takes the model 21 steps. Its test begins in that state.

We changed three things in building it. None is in the model, and the simulation covers them.

- **A link is not a socket.** One group that reopened the machines' connection every 3 s would end every other group's snapshots. So each pair of replicas opens a link of its own
  with two random numbers, which every frame carries. The connection then needs to promise nothing.
- **Rule 5 holds fewer elections.** A leader that has cut its log cannot look up a returning follower's last entry, and so stepped down at each return. But an entry of its own term can only be its own.
  When it must step down, it stands again at once, and commits within 100 ms of virtual time.
- **Stores have an origin.** A converted store begins at term 1 and index 1, and so does every other group's log. Raft would take them for the same. Replicas of different origins refuse each other.

The guard allows one bad disk at a time. A machine that reboots while another is dead waits until that is replaced. It cannot see a virtual machine that is restored with its memory,
or two processes that run under one identity. [Passes](bugs/stale-token-passes-an-old-disk.md) have since been added for those.

## The log

The prototype kept the log in Pebble, which `Reclaim` closes. Ours is one file, and a cut writes what is left to a new one. So nothing that was cut remains, and no segment can go missing.

With one sync, a damaged last record looks like a torn write. The embedded store tells them apart with a second sync. We write the synced length to the file's first block after each sync, and let the next take it to the disk.

| Small commits, three runs | Median µs | Damage that passes for a torn write |
| --- | --- | --- |
| No length | 730–796 | Any in the last record, and any truncation. |
| **The length, unsynced** | 821–899 | In the last record, if the power failed within half a minute of it. |
| The length, synced | 1,069–1,087 | None. |

A power cut also takes the token, so in the one case that is left the guard treats the disk as old.

We guessed that turning off the state's own write-ahead log would save much, since it repeats ours. Large commits took 11.0 to 14.6 ms of CPU without it, and 10.4 to 15.7 with it.
Flushes and compactions cost far more. It stays, unsynced, and so do the embedded store's checks for damage.

A test of power cuts lost everything once in 16 runs. The replica had synced the names of its folder and of that one's parent, but had made three levels. The simulation has no folders, and could not see it.

## Snapshots and erasing

The usual snapshot pins a view of the database, and keeps the log from there on. Both hold what was deleted, and a busy inbox erases every few seconds. So either erasing waits, or no long snapshot ever ends.

Ours pins nothing. It walks the live state, and sends in the same stream every write to a key that it has passed. Requests to erase go that way too. It walks [only the keys that the receiver has missed](catching-up.md), if it knows them.
`BenchmarkRefill` copied 512 MiB at 212 MB a second, with 64 MiB of live heap for all three replicas, while small commits had a p99 of 14 ms.

`Reclaim` is an entry, at which each replica rewrites its tables and cuts its log. A cut waits up to 3 s for a peer that is behind, or until it has been silent for 2 s. `Reclaim` does not wait for that,
since the store rests twenty times as long as it takes. A replica which is away across an erasing therefore needs a snapshot. Otherwise up to 64 MiB of log is kept for it.
A new leader erases what the last one deleted.

## Reads and elections

Every read outside a transaction, and every transaction that only reads, waits for a round of heartbeats. A lease would save that round trip, but a paused virtual machine would then give a stale page.

The library draws its election timeouts from a global source, so no seed could repeat. We never tick a follower's `RawNode`, and keep its timer ourselves. Each ID has its own turn, from 1.0 to 1.4 s.
`BenchmarkFailover`'s worst of three was 1.19 s after a power cut or a partition, and 1.21 s after a pause.

The log is synced in the replica's goroutine, so a leader whose disk hangs falls silent and is replaced. With syncs of 500 ms, the simulation keeps its leader.
The state is written in another goroutine, because `Reclaim` pauses it. A leader gives way if its state does not answer for 3 s, or is damaged while a peer's is sound.

## Handing over

A stop cost an election, of 1.0 to 1.4 s. A leader that is to stop now ends its commit, takes no other, and has Raft transfer the lead. So no call is left in doubt, and the simulation has the next commit within 60 ms.

Counting each machine's leaders would need agreement among the groups, and could swing. Each group instead has a home, and the homes are spread when the groups are placed. A leader hands over to its home once all three replicas
have kept up and heard each other for 5 s. The wait doubles with each return, up to 320 s, so a machine that keeps failing costs few elections. While one of three machines is down, its groups go to the others in turn.

Three processes with six shards forwarded 1,000 messages a second on four shared cores. Two were each stopped for 12 s, and then a backup ran. The stops took 0.33 and 0.34 s, all were current 0.9 and 0.7 s after the starts,
and every shard went home. After the first 5 s no receipt took over 162 ms, and all 60,216 messages arrived once. That was one run, with a store of 15 MB.

A leader whose disk was down to its reserve refused sources for good, though two replicas had room. It now counts what the second roomiest disk can take, and hands over if both others have an eighth and 32 MiB more.
Handing over alone would still refuse those who came in the meantime. Above 8 GiB of room all disks count as equal, or the smallest machine would never lead.

All groups share one connection for each pair of machines. We had guessed that they were cheap at rest, but each had a timer of its own, so each heartbeat had its own packet and wake-up. These are single runs of `BenchmarkRest`.

| Groups on a machine | 1 | 8 | 32 |
| --- | --- | --- | --- |
| Share of a core, with a timer each | 1.3% | 5.4% | 13.8% |
| With one timer for all | 1.0% | 2.9% | 6.4% |
| Go's heap, MiB | 0.7 | 2.7 | 9.1 |

Letting idle groups sleep would save the rest, but would need a second way to detect failures.

## What a commit costs

`BenchmarkCommit` makes one commit at a time, as the store does. These are three alternating runs on four cores of a very busy virtual machine, where all three replicas shared one disk.
The rooflines only append the bytes to a file and sync it, the second with two peers over plain TCP. CPU is the sum of all replicas.

| 16 values of 400 bytes | Median µs | p99 µs | CPU µs |
| --- | --- | --- | --- |
| Roofline, one copy | 482, 281, 412 | 2,726, 991, 1,095 | 259, 151, 215 |
| Embedded | 816, 647, 748 | 3,883, 2,740, 13,857 | 506, 374, 432 |
| Roofline, three copies | 890, 601, 656 | 3,785, 2,682, 1,689 | 931, 632, 649 |
| Replicated | 899, 821, 843 | 3,370, 1,367, 4,622 | 1,375, 1,252, 1,089 |

| 8 values of 64 KiB | MB a second | p99 ms | CPU ms |
| --- | --- | --- | --- |
| Roofline, one copy | 878, 286, 483 | 0.8, 5.7, 5.7 | 0.3, 0.6, 0.4 |
| Embedded | 299, 129, 217 | 6.2, 13, 7.7 | 2.7, 3.3, 2.7 |
| Roofline, three copies | 454, 118, 251 | 2.0, 13, 6.0 | 1.4, 2.7, 1.7 |
| Replicated | 107, 46, 64 | 18, 44, 34 | 10.4, 15.7, 13.6 |

A small commit is within 1.4 times its roofline, and takes little longer than the embedded store's two syncs. Large values reach a quarter to two fifths of theirs, because each of three Pebbles rewrites them.
File bodies have since [left Pebble](bodies.md). We have measured neither real network delay nor separate disks.

## The simulation

`go test ./inbox/internal/store/replica/core` plays 120 seeds. `-run Storms -seeds N` plays more, and `-seed S` begins at another. A seed is 20 s of faults on the real core and the real log, and then a calm.
20,000 seeds passed, with 1.3 million confirmed writes, 127,000 power cuts, 181,000 bad disks and 66,000 snapshots.

Besides the guard's rules, it caught each of six mistakes that we put in: a read without heartbeats, an acknowledgement before its sync, a leader that serves before it has applied earlier terms,
a cut beyond the state's last sync, a rename that is not synced, and a snapshot without the writes behind its walk.

## Real processes

An independent test ran one group as three processes, with the default limits and a throwaway program. Clients raised eight uneven counters and read them, on the leader and also on every other replica,
paused ones included. The record was checked for a confirmed write that the final state lacks, a read older than an earlier answer, two leaders in a term, and an answer from a replica that was cut off.
When reads were made to come from a cache, the check failed, as it should. Each round also deleted a random value, and searched the replicas' files for it.

**Eleven runs had 161 rounds of faults, 513,560 confirmed writes and 233,760 reads, and broke none of those rules.** Every round ended with three current replicas, and with the value in no file.
The runs made 140 to 870 commits a second, with values of 400 or 16,000 bytes, on four shared cores. Erasing came every 0.3 to 5 s, or only once in a round. Partitions dropped packets with nftables.

| Fault | Rounds | Longest time without a write, s |
| --- | --- | --- |
| The leader is killed, paused, cut off | 21, 11, 5 | 1.39, 1.26, 1.24 |
| A follower is killed, paused, cut off | 4, 11, 7 | 0.06, 0.09, 0.07 |
| One link is cut | 7 | 0.19 |
| The leader returns on an old disk, an empty one, with or without its token | 14, 9 | 1.39, 1.26 |
| A follower does | 2, 5 | 0.10, 0.44 |
| All three are killed and started, with or without tokens | 13 | 1.33 |
| Two are killed, and one returns with its token | 6 | 1.40 |
| The same without its token | 6 | Until the other returns, and 0.75 more |
| A bad disk returns beside a replica that is behind, while the leader is dead | 14 | Until the leader returns, and 1.81 more |
| Eight random faults follow a bad disk's return | 20 | 1.64 |
| The leader is killed just after a follower's pause | 6 | 6.44, [since mended](catching-up.md) |

In stores of up to 128 MiB, the value had left the connected replicas within 0.9 s of `Reclaim`, and one that returned within 1.2 s of its being current. When the leader died
between the deletion and `Reclaim`, the others had erased it within 4.7 s. A replica that runs but is cut off cannot hear of a deletion.

One run used a real disk, and ten a tmpfs. Three earlier runs on the disk are not counted, since the program was at fault. A stray SIGHUP ended a paused replica. Other work loaded the disk, commits fell to a few a second,
and the clients' queue grew to 20 s. Two writes that were still in that queue during the last read were reported lost. The program then waited for all calls before that read, and no such report came again.

We did not try power cuts, several groups, a converted store or a slow network.

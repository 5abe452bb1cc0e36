# One service on many machines, while it grows and loses a zone

## The question

This was written before the cluster started. Does one replicated inbox, at one address, take 100,000 messages a second and 3 Gbit/s of files from 400,000 connected users for five minutes, with receipts' p99 under 250 ms?
Does it lose nothing when it gains machines in mid-run, and then loses a zone's power? What is the most that it carries?

One machine has neither the cores nor the open files, and cannot cut a zone's power. A process on these machines may open 20,000 files, so 27 must be left after the loss. The smallest cluster thus has 30 inbox machines, and 42 after it has grown.
Eight small machines rehearse the commands first.

**It carries the load and loses nothing, but misses the p99 while machines change.** [Run J](#run-j) is the latest. In runs A to D, shards fell behind for good.

## Method

The machines were AMD EPYC guests on crowded hosts, with 2 to 3 ms between them. Each row below is a single run. Users connect straight to the inbox, and five on each of 24 machines send a tenth of the messages.

```sh
lanternpost inbox --dir tips init --peers "$PEERS_WITH_ZONES" --shards 64
lanternpost inbox --dir tips run                              # on each, and then once: resume --empty
GOGC=400 inbox forward --dir tips --part $I --parts 4         # on four machines
GOGC=200 inbox users --inbox "$ADDRESS" --processes "$PROCESSES" --count 16667 --arrivals 300 \
  --rate "$RATES" --for 10s --files 125 --start-at "$START"   # on 24, each with a 24th
lanternpost inbox --dir tips peer add "$NAME" --zone "$ZONE"  # and join and run, on each new machine
```

## The rehearsal found a fault

Of three machines, one lost half its CPU to its host and kept stepping aside. When another's zone lost its power, 2 of 24 shards waited for an operator.
No run on one machine had shown that. A rule was built against it, and [taken out again](slow-third.md) because it could lose a write. Runs A to C had that rule.

## Runs

| Run | Build | Inbox machines | Outcome |
| --- | --- | --- | --- |
| A | b782f28a | 30, then 42, with six cores | It fell behind in the first 10 s. |
| B | The same | 42 with six cores, and no files | The service read all of 80,000 a second, and about 88,000 of 100,000. We fetched the logs before the users had reported their waits. |
| C | 21014e11 | 42, then 51, with eight cores | See below. |
| D | beb7a69d | The same | Over 1% of the messages fell behind in the first seconds. See below. |

**A** was too small. Its 400,000 users filled 94% of the seats, so files and the users of slow machines were refused. The benchmark was at fault too, since one sender with a full window held up all on its machine. That was mended before C.

| Run C, 100,000 a second and 3 Gbit/s | First 80 s | Growing, 40 s | Next 100 s | After the zone's loss, 80 s |
| --- | --- | --- | --- | --- |
| Receipts' median, ms, in each 10 s | 57 to 108 | 72 to 137 | 42 to 62 | 92 to 338 |
| Receipts that took 250 ms or more, % | 11 to 23 | 17 to 43 | 6 to 15 | 34 to 63 |
| Their p99 on the median users' machine, s | 2.1 to 6.4 | 3.2 to 7.1 | 0.7 to 3.1 | Unanswered |
| Cores that the inbox's processes used | 80 to 95 | 105 to 119 | 99 to 105 | 83 to 99 |
| Cores that the hosts took from those machines | 43 to 71 | 46 to 84 | 44 to 75 | 38 to 59 |

- Nine machines joined, and `status` said that the moves were done about 65 s later.
- When 17 machines lost their power, 21 shards had new leaders within 5 s, and three more within about 10 s.
- Three shards were left with a machine whose host took five of its eight cores. Each commit then needs that machine, and they were still behind a minute after the load had ended.
- **So the run's check is incomplete.** Two of the service's four parts ended, having read 15.0 million messages once and in order, and 34,000 files. No recipient saw a repeat, a change or a wrong order. But nobody checked that the rest arrived.
- The inbox remembered 9.1 GB for 30 million messages, which are the keys of the service's replies and the messages' names.

## Run D

Its question was written before its cluster: what does the rule of [hearing](slow-third.md) cost on such machines, and does the whole check pass if the zone returns after 45 s?

**Receipts were later than in C, and the check did not pass.** The load was the same, but the hosts were not, so the cost of hearing alone is unknown.

| Run D | First 80 s | Growing, 50 s | Next 90 s | From the zone's loss, 80 s |
| --- | --- | --- | --- | --- |
| Receipts' median, ms, in each 10 s | 102 to 242 | 108 to 284 | 63 to 110 | 121 to 708 |
| Receipts that took 250 ms or more, % | 25 to 54 | 38 to 61 | 17 to 30 | 35 to 73 |

- After the zone's loss, 23 shards had new leaders in 2 to 3 s, with no operator. The zone returned after 43 s.
- Every users' machine still had messages without a receipt 80 s after the load had ended, while `status` said that all was current. The inbox held up to 7.6 GB.
- Two of the service's four parts ended, having read 15.2 million messages once and in order. Nobody checked the rest.
- The hosts took 4.4 and 3.6 of eight cores from two machines throughout, and about four from a third for minutes at a time. Shard 58 had two of those three, and its lead changed twelve times.
- `status` once said that a machine kept a replica which had lost its seat. That replica was erased a second later. It had heard of its move before its machine did, which `status` now allows for.

### Why a backlog did not drain

The cluster's logs do not show queues, so we reproduced it with three processes and one shard. Each was stopped for half of the time, in spells of up to 0.6 s, and two of them once for 10 s.
The load was a shard's share of the run for 40 s: `users --count 3000 --busy 0.2 --rate 1600 --files 45`. A log of each commit then showed a queue of 5 to 8 s, and commits that read a megabyte of messages and saved hardly any.

| Cause | Change |
| --- | --- |
| A source without a welcome tries another process after 3 to 4 s, and brings all its messages again. Once the queue was longer than that, it held only batches that nobody awaited. | *Portions.* A connection saves one message first, and then as many as would take 2 s at the pace of its last batch. Each receipt renews its source's patience. |
| A repeat is checked against the store's copy. Each read waited for a commit, a full window took about 70, and all of a shard's checks took turns. | *Glances.* The check comes between two commits, so its reads need no confirmation. |
| A commit took about half a megabyte of files, however long it waited for its replicas. After a slow commit all chat also counted as late, which left one batch of files to a commit. | *Stride.* Commits grow to 4 MB of files while they take under 1.5 times as long as one without any. |

The stops went on for 40 s after the load, which was the time allowed. Two or three such rigs shared six crowded cores.

| Build | Runs | In which all messages arrived | And all files | Receipts' median in the load's last 10 s |
| --- | --- | --- | --- | --- |
| Before | 2 | 0 | 0 | Unanswered |
| All three changes | 3 | 3 | 2 | 14, 15 and 17 s |
| Without portions | 2 | 0 | 0 | Unanswered |
| Without glances | 2 | 1 | 1 | 11 and 28 s |
| Without stride | 2 | 2 | 1 | 15 and 18 s |

So portions end the collapse, and such a shard still recovers slowly. With the cores to itself, one run with all three had a median of 1.4 s there.
In virtual time with commits of 300 ms, glances answer six repeats within 1.5 s in place of 56, and stride carries over 9 MB a second in place of 1.9.

**Stride costs chat something where files are behind.** With three shards, spells of 0.2 s and 120 Mbit/s, files' median fell from 8.7 to 2.4 s, and receipts' rose from 0.3–0.6 to 0.5–0.8 s. Those are single runs.
With no stops and 400 Mbit/s, two pairs of runs had receipts' p99 of 450 and 393 ms with it, and 477 and 420 without.

Our first guess was that the checks of repeats were the whole cause. With that mended, and with stride, the rig collapsed just as before.
Serving the newest batch first was not built, since dead batches would still fill the queue. Nor was refusing old ones, which costs each source a handshake.

### A starved machine loses its copies

Each commit waits for all three replicas, so giving up the lead does not free a shard. And peers judge only by comparison, so a slow machine took the lead of a shard whose other replica was slow too.
A machine now keeps one account for all its replicas, which grows while any lags and shrinks otherwise. From 5 s it leads nothing that another could lead. From 30 s the planner moves its copies to quick machines, up to twice their share.
An empty machine cannot tell whether it has recovered, so it gets copies again after ten minutes, and each later time after twice as long.

With five processes and ten shards at 800 messages a second, one was stopped for half of the time. It lost its leads after 2 s, and its six copies after 32 s. Receipts of 250 ms or more fell from 9–12% to none, and all messages arrived. That is a single run.

**An inbox without a spare place still waits out each stall.**

## What we do not know

We did not find the most that it carries, since no run met the goal at 100,000. Nor do we know how much of the tail is the hosts'. They took about half as much CPU as the inbox used, and up to four of six cores from a machine that used one.
An earlier inbox on better machines had 7 to 10% of late receipts [at this rate without files](replicas-on-machines.md).

What to try, in order:

1. Repeat run D. It would show whether the check now passes, and whether 30 s suits hosts whose load comes and goes by the minute.
2. Profile a machine at this size. A message costs over twice what it does on three machines, and a machine with idle users takes half a core. Every machine hears of every reply and of its taking, which may be part of that.
3. Give all of a machine's shards one log, which is [the largest cost that is left](cheap-replicas.md#what-is-left).

[Lines](lines.md) have since replaced portions, which did not end the collapse with more sources, and `status` now names a shard whose calls wait.

## Run E

The question was written before its cluster. Does run D's check pass now that an overloaded inbox drains? And where does a machine's CPU go at this size, with 42 peers and 400,000 connections, which one machine cannot hold?
The profile is to say what to make cheaper. `bench/results/one-service.sh` has the commands, and the inbox's machines have six cores in place of eight.

**The check passed, and the waits missed their goal.** This single run of a05b3702 cost 67 core-hours. All 30.0 million messages arrived once and in order, the service checked 68,483 files, and the inbox was empty 20 s after the load.

| Run E, in each 10 s | First 80 s | Growing, 50 s | Next 90 s | From the zone's loss, 80 s |
| --- | --- | --- | --- | --- |
| Receipts' median, ms, as the mean of the users' machines | 71 to 96 | 89 to 139 | 68 to 124 | 308 to 902 |
| Receipts that took 250 ms or more, % | 14 to 23 | 25 to 37 | 15 to 23 | 53 to 74 |
| The longest wait, s | 33 to 62 | 22 to 44 | 29 to 76 | 23 to 78 |
| Cores that the inbox used | 77 to 87 | 98 to 109 | 94 to 103 | 83 to 133 |
| Cores that the hosts took | 18 to 22 | 22 to 34 | 35 to 46 | 21 to 34 |

On four machines, system calls were 30% of the inbox's profile, allocating and collecting 17%, and compaction 15%. The longest waits were in a few shards, [whose sources stayed on starved machines](bugs/sources-stay-on-a-starved-machine.md).

## Run F

The question was written before its cluster. Do sources that leave a starved machine end the waits of tens of seconds, and what does the cheaper inbox change at this size? The machines and commands are run E's.

**They did not end.** This single run of 041fe5a8 cost 66 core-hours, and logged its lines and a sample of its late receipts. The check passed again. The hosts were more crowded: in most 20 s, a quarter of the machines lost over a fifth of their time.

| Run F, in each 10 s | First 80 s | Growing, 50 s | Next 90 s | From the zone's loss, 80 s |
| --- | --- | --- | --- | --- |
| Receipts' median, ms, as the mean of the users' machines | 36 to 74 | 39 to 65 | 40 to 59 | 55 to 566 |
| Receipts that took 250 ms or more, % | 3 to 19 | 9 to 21 | 5 to 16 | 14 to 69 |
| The longest wait, s | 8 to 41 | 29 to 58 | 9 to 119 | 16 to 74 |
| Cores that the inbox used | 58 to 63 | 67 to 83 | 66 to 71 | 62 to 122 |
| Cores that the hosts took | 32 to 46 | 39 to 45 | 44 to 56 | 34 to 42 |

From second 20 to the zone's loss, the median shard had under 2% of late receipts, and a few had nearly all. The two that we traced had their sources on a starved machine, [which they left too slowly](bugs/sources-stay-on-a-starved-machine.md).

After the zone's loss, half of the receipts stayed late for 40 s, while the machines used two of their six cores. Each late machine had just its fixed 1.5 MiB under way, for two or three shards that each need 2.2 MB a second.
In 565 of 599 samples of a leader with a long line, a turn took between 0.25 and 1 s. So [the lines](lines.md) now allow more on a machine with many connections.

## Run G

The question was written before its cluster. Do those changes end the long waits, and the late half after a zone's loss? Four more machines in each zone are started, and those that lose the most time under `bench/machine-speed.py` are given nothing.

**They did not end either.** This single run of 1e1ddb54 cost 80 core-hours, and its check passed. The choice did not last: two chosen machines lost half of their time from second 40 on, and a third from second 180.

| Run G, in each 10 s | First 80 s | Growing, 50 s | Next 90 s | From the zone's loss, 80 s |
| --- | --- | --- | --- | --- |
| Receipts' median, ms, as the mean of the users' machines | 27 to 34 | 46 to 266 | 28 to 81 | 47 to 316 |
| Receipts that took 250 ms or more, % | 3 to 9 | 10 to 36 | 4 to 23 | 8 to 54 |
| The longest wait, s | 1 to 34 | 13 to 30 | 2 to 35 | 14 to 69 |
| Cores that the inbox used | 63 to 68 | 84 to 96 | 75 to 88 | 74 to 127 |
| Cores that the hosts took | 8 to 15 | 15 to 19 | 19 to 26 | 18 to 24 |

The lines' log showed [a limit on the calls that one machine passes on](bugs/sources-stay-on-a-starved-machine.md), which shrank with the number of machines.

## Run H

The question was written before its cluster. Does that limit's change end the long waits? No fewer machines can say, since the limit came from their number. The machines are run E's.

**It was the worst of these runs, by a fault of our own.** It cost 73 core-hours, and its check passed. Before the zone's loss, 17 to 96% of receipts took 250 ms or more, and the longest 103 s.
Its hosts took 38 to 58 cores, as run F's had. The log showed that [a new rule had spread from machine to machine](bugs/sources-stay-on-a-starved-machine.md), until all counted as slow.

## Run I

The question was written before its cluster. It is run H's, with that rule taken out.

**The long waits are gone, but for one spell, and the goal is still missed.** This single run of 8825310f cost 66 core-hours, and its check passed. Its hosts took as much as run E's, and half as much as F's and H's.

| Run I, in each 10 s | First 80 s | Growing, 20 s | Next 100 s | One machine starves, 20 s | The zone is away, 40 s | It returns, 40 s |
| --- | --- | --- | --- | --- | --- | --- |
| Receipts' median, ms, as the mean of the users' machines | 30 to 39 | 57 to 60 | 26 to 30 | 27 to 29 | 182, then 44 to 55 | 178, then 36 to 60 |
| Receipts that took 250 ms or more, % | 0.3 to 2.7 | 5 to 11 | 0.2 to 1.0 | 5 to 6 | 42, then 6 to 12 | 35, then 3 to 13 |
| The longest wait, s | 0.7 to 1.5 | 4.6 | 0.5 to 2.0 | 19.7 | 7.3 | 11.4 |
| Cores that the inbox used | 60 to 64 | 77 to 101 | 70 to 71 | 72 to 73 | 60 to 71 | 78 to 126 |
| Cores that the hosts took | 19 to 24 | 25 to 30 | 22 to 30 | 24 to 25 | 12 to 14 | 17 to 23 |

## Run J

The question was written before its cluster. Do [the rules for slow commits](bugs/slow-commits-starve-busy-streams.md) and the quicker relief of a starved machine shorten run I's waits, and does the check still pass now that no stream moves in mid-text? The machines and commands are run E's.

**The steady waits and the zone's loss now meet their goals, and the start and the moves do not.** This single run of d56460f8 cost 63 core-hours. All 30.0 million messages arrived once and in order, and the services checked 68,311 files.
Its hosts took a third as much as run I's, so the two do not say how much of the gain is the code's.

| Run J, in each 10 s | First 30 s | Next 50 s | Growing, 20 s | Next 120 s | The zone's loss, 20 s | It is away, 30 s | It returns, 30 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Receipts' median, ms, as the mean of the users' machines | 27 to 66 | 22 to 25 | 30 to 34 | 19 to 23 | 24 to 123 | 30 to 39 | 27 to 76 |
| Receipts that took 250 ms or more, % | 1.5 to 10 | 0 to 0.5 | 2.7 to 3.8 | 0 to 0.7 | 16 to 29 | 0.4 to 5.6 | 0.6 to 12 |
| The longest wait, s | 3.6 | 0.7 | 2.1 | 0.6 | 4.5 | 2.6 | 2.5 |
| Cores that the inbox used | 67 to 77 | 64 to 65 | 87 to 91 | 72 to 75 | 66 to 82 | 61 to 66 | 77 to 128 |
| Cores that the hosts took | 7 to 8 | 5 to 8 | 6 to 9 | 9 to 16 | 6 to 10 | 4 to 7 | 11 to 14 |

Nine copies left machines that were slow, and 34 moved for balance.

## What stands in the way

- **Moving copies and streams.** Growth and the zone's return each take 25 to 60 more cores for a while, and make 3 to 12% of the receipts late. We did not measure the copies apart from the streams' handshakes.
- **The first 30 s,** in which the whole load arrives at once. We did not trace those waits.
- **A machine that starves at once** holds up its shards until its copies move, since each commit waits for all three replicas.
- **Crowded hosts.** No run had every machine keep its CPU, and a test beforehand does not find those that will lose it.

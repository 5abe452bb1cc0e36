# One service on many machines, while it grows and loses a zone

## The question

This was written before the cluster started. Does one replicated inbox, at one address, take 100,000 messages a second and 3 Gbit/s of files from 400,000 connected users for five minutes, with receipts' p99 under 250 ms?
Does it lose nothing when it gains machines in mid-run, and then loses a zone's power? What is the most that it carries?

One machine has neither the cores nor the open files, and cannot cut a zone's power. A process on these machines may open 20,000 files, so 27 must be left after the loss. The smallest cluster thus has 30 inbox machines, and 42 after it has grown.
Eight small machines rehearse the commands first.

**It does not, yet.** It carried the load and grew, but 6 to 43% of receipts took 250 ms or more, and three shards fell behind for good after the zone's loss.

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

Run D's question was written before its cluster: what does the rule of [hearing](slow-third.md) cost on such machines, and does the whole check pass if the zone returns after 45 s?

## What we do not know

We did not find the most that it carries, since no run met the goal at 100,000. Nor do we know how much of the tail is the hosts'. They took about half as much CPU as the inbox used, and up to four of six cores from a machine that used one.
An earlier inbox on better machines had 7 to 10% of late receipts [at this rate without files](replicas-on-machines.md).

What to try, in order:

1. Let a slow replica only hear of entries, so that a zone's loss does not stop its shards.
2. Move a starved machine's copies away, as a dead one's are. Today it keeps them for good.
3. Profile a machine at this size. A message costs about twice what it does on three machines.

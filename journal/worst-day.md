# The whole size on its worst day

## The slices' question

This was written before the cluster started. [The last run at the full size](where-the-time-goes.md) shed a third of its load while a quarter of the CPU was idle, on machines whose hosts took their time. One machine has no such hosts.
Do nodes that shed by their CPU now carry that load on such machines, and level off past it? Does the testnet's replicated inbox bear a zone's outage there? A twelfth of the network is the smallest slice with three machines for it.

After two slices missed, the next question was written before its cluster too: is that the code or the machines? It takes cd1baa1a, 81d37841 and today's build in turn on the same machines.

## What the slices carried

Each slice has 500 relays and 33,300 users on 20 machines with eight cores, and the steady load is 3.5 Gbit/s. The flags are [the manual's](../docs/testnet.md#a-slice-of-the-full-size), doubled, with `--believe-founders --load 0.475`.

The first slice's replicated inbox did not start, since the rig kept its tokens on a disk. The second ran 33ac6957 with `--peers 3 --peers-chat 0.3 --peers-files 0.08`, on the best 23 of 27 machines.

| Second slice | Steady | A zone's outage | Four stairs |
| --- | --- | --- | --- |
| Offered, Gbit/s | 3.5 | 3.5 | 4.3, 5.2, 6.2, 7.0 |
| Carried | 2.8 | 2.4 | 3.5, 3.8, 3.7, 3.8 |
| Warm p99 of intact ends, s | 9.8 | 3.0 | 1.7, 2.1, 2.3, 2.8 |
| The replicated inbox's receipts' p99, s | 2.1 | 6.0 | 1.6 to 2.0 |
| Its idle users' replies' p99, s | 7.2 | 13.4 | 0.9 to 1.5 |

**It levels off, but it misses every goal for waits.** Every small message was answered, nothing was lost, and no circuit broke. But 21,000 attachments were unanswered, so the checker failed it.
The steady part's tail was in replies, while one of the inbox's three machines was slow. Three gigabit relays were in a large part of the other slow messages.

## The code or the machines

These ran in turn on the same 21 machines, for 30 steady seconds and with lone inboxes only. Each cell has seeds 9211 and 9212. One machine's record is missing from 81d37841's second run.

| Offered 3.5 Gbit/s | cd1baa1a | 81d37841 | 33ac6957 |
| --- | --- | --- | --- |
| Carried, % | 98, 90 | 94, 93 | 84, 97 |
| Warm median, ms | 365, 410 | 395, 410 | 550, 450 |
| Warm p99, s, where distance takes 0.61 | 0.79, 1.20 | 1.52, 1.56 | 5.3, 1.22 |
| Attachments' median, s | 1.06, 1.34 | 1.16, 1.28 | 2.0, 1.34 |
| Time that hosts took, %: the mean machine; the worst | 12, 15; 31, 61 | 12, 12; 65, 62 | 16, 18; 58, 63 |

**It is both.** The one run whose worst machine kept two thirds of its time is the only one under 1 s, so cd1baa1a's old result needs such machines too.
But the new build's median is the highest on both seeds, by 40 and 155 ms, and its first run is far the worst. Its machines lost a little more time, and two runs cannot separate that.
We suspect that circuits [gather](full-machine.md) whenever any of their four middles sheds, so that a few crowded machines slow most users.

## The last slice's questions

These were written before its cluster. Does a circuit do better on such machines if it gathers only when most of its middles shed, and how do both rules compare with 81d37841 on three more seeds?
And does the whole timeline of the full-size plan work with this build, which no slice has tried: a drill under load, joining relays, and a zone's outage with the rule of hearing?

**The suspicion was not borne out.** These ran in turn on the same 21 machines, on two seeds where we had planned three. Each cell has seeds 9221 and 9222.

| Offered 3.5 Gbit/s | 81d37841 | Any middle (64bb02a6) | Most middles (7fe58f4a) |
| --- | --- | --- | --- |
| Payload answered, % | 96.4, 98.8 | 100, 100 | 100, 97.7 |
| Warm median, ms | 413, 374 | 358, 387 | 348, 442 |
| Warm p99, s | 1.70, 0.86 | 0.81, 0.91 | 0.82, 1.16 |
| Cores that hosts took, for each Gbit/s | 7.7, 5.7 | 4.5, 4.4 | 5.2, 7.3 |

The waits follow the last row, and not the build. Few relays shed in these runs, so they say little about the rule, and we left it as it was.

The whole timeline then worked, on machines of which three had scored under half of a good one. Two of those held replicas. Every small message was answered, but the steady p99 was 2.85 s.
The service's replies were 8 to 13 s late for 30 s after the outage. **That was a warning, and we put it down to the slow machines.** A run with twelve replicas and 400 lone inboxes showed that the plan's other parts start.

## The full run's question

This was written before its cluster. Does the whole size carry 40 Gbit/s with a p99 under 1 s when one replicated service on 30 machines takes a third of the chat? Does it bear an outage that includes one of the service's zones, and how far does it then climb?
No slice has 6,000 relays' sparse links, or 140,000 streams that seek a new leader at once.

## The full run

**It missed every goal for waits and goodput, and its checker failed.** The product was 9a211b40's. At 34008f7b, `bench/results/full-size.sh` writes the plan, and `full-size.json` beside it is the report, less the rows for single hosts.
Of 249 machines with eight cores, 26 scored under 70% of a good one and were given nothing. The others had 13 large exits and 30 replicas alone, and 180 shared the rest. The cluster cost 556 core-hours.

### Two starts

In the first start, a tenth of all messages stayed unanswered from the first second: the replicated inbox's replies. We guessed that large replies held up the rig's batches, gave each a call of its own, and started again on a new seed.
**The guess was wrong,** and the second start had the same fault. We had not reproduced it small first, as we should have. That cost a third of the budget, two of the stairs and any chance of a third start. The change to the rig was not kept.

We then let the run finish, and stopped the services 13 s after its end, since the budget did not allow them their two minutes. Four machines' records were copied before they were whole, and are lost.

### What it carried

The report's waits include a reply where one was asked for, so its p99s are nearly all "never". The waits below come from the journals of every fourth client host, and leave out users whose own ends had a fault.
They are in seconds, and end with the receipt, unless a row says otherwise.

| | Steady, 180 s | Outage, 20 s | Next 30 s | Stair 1 | Stair 2 | Goal |
| --- | --- | --- | --- | --- | --- | --- |
| Offered; carried, Gbit/s, in the 226 records | 40; 28 | 40; 23 | 40; 29 | 51; 28 | 61; 30 | 40, and then 50 |
| Warm median | 0.65 | 0.82 | 0.77 | 0.80 | 0.83 | |
| Warm p99 | 7.3 | 17 | 20 | 24 | 15 | 1, or 1.5 in the outage |
| In the worst 10 s | 15 | 18 | 24 | 25 | 17 | 1 |
| To lone inboxes, with any reply: p99 | 7.3 | 15 | 15 | 21 | 14 | |
| To the replicated inbox: p99 | 7.6 | 29 | 36 | 31 | 19 | 5 in the outage |
| Its cold first messages: median; p99 | 0.77; 20 | 1.4; 79 | 1.2; 54 | | | 1.5 |
| Its idle users' replies, in all records: p99 | 99 | 63 | 54 to 58 | 46 | Never | 15 |
| Lone inboxes' attachments: median; unanswered, % | 3.7; 20 | 12; 28 | 10; 30 | 14; 32 | 13; 34 | A p99 of 10 |

- **It levelled off.** Goodput did not fall on the stairs, where [the last run's](where-the-time-goes.md) fell from 26 to 21.
- **The replicated inbox** confirmed 104,000 messages a second. With their replies, 1.6 Gbit/s of its files were answered, of 3 that were asked. When a zone stopped, 16 shards had new leaders 2 s later, and no operator was needed.
- **The check.** Where both ends' records exist, lone inboxes held all 51.5 million confirmed messages, once and in order. The services read 9.2 of the replicated inbox's 30.7 million, and each stream's part was whole, in order and from its start.
  The report calls the other 21.5 million lost. They were unread, and **nobody checked that the inbox still held them.** Its invented messages and replies are those of the missing records.
- No stream ended, but streams gave up 420 circuits whose ends had no planned fault. Each of nine epochs had one consensus. A drill ended in second 139, and measured 82% of the relays within a tenth of their lines.
- The capacity bands from 1, 5, 20 and 100 Mbit/s had 1.35, 1.24, 1.14 and 0.92 of the network's use, which was 30%.
- Exits held at most 6.4 GB of cells out of order, where the project's first estimate was 100. Their processes' peaks add up to 269 GB, which counts the shared program once for each of 1,469.
- Each Gbit/s that was carried took 21.9 cores in the product: 10.9 in relays, 4.9 in clients and 6.1 in inboxes, with their emulated lines. The rig's switches took 5.3, the machines' tunnels and kernels 9.5, and their hosts 8.5.

### Why

**Starved machines made the tail.** Hosts took over a quarter of the time of 24 of the 176 shared machines that have a record, and of 5 of the 13 large exits. All had passed the test of their speed minutes before.
That build also had a bug by which a relay that had been starved could keep [a tiny limit for bulk](full-machine.md) for good. It may explain part of the missing bytes, but we have not shown that.
This is the steady part's chat to lone inboxes, by the worst machine among the client's, the entry's, the exit's and the inbox's.

| Time that its host took | Share of messages | Median, s | p99, s |
| --- | --- | --- | --- |
| Under 15% | 26% | 0.47 to 0.51 | 1.5 to 1.6 |
| 15 to 30% | 38% | 0.53 to 0.61 | 1.9 to 5.6 |
| 30 to 45% | 14% | 0.80 to 0.89 | 4.0 to 5.7 |
| More, or no record | 22% | 1.2 | 19 |

Five machines' clients sent 58% of the sampled messages that took over 3 s. On one that had lost 61% of its time, they carried under a tenth of their bytes. So a starved gateway still does far worse than its share of the CPU explains.

**Even the best quarter missed 1 s.** The rig's switches were 185 ms late at the p99, where they were 35 in the run that met the goal, and a message crosses six of them. A shared machine also had about a sixth more relays and users than then, since the replicas took 30.
The slices above show no loss against 81d37841 on equal machines, but no run has shown that at this size.

**The service could not fetch fast enough,** because the rig made all ten of its processes [call one machine](reading-far-away.md), which passed their calls on. We first blamed the shared machines on which they ran.
They used a fifth of a core. Their connections to the inbox had round trips of 11 to 44 ms, and one had resent 7% of its bytes.

### What to try

1. Run it again on machines that keep their CPU, or replace those that lose it under a rehearsal's load. A test of 8 s does not find them.
2. Let the services reach each shard's leader, from machines of their own. The rig now does both.
3. Let a starved gateway keep its chat, as a starved relay does.
4. Have the report give receipts apart from replies, and let a machine write its record while its service is behind.

## A slice after two mends

This was written before its cluster. Two faults of the full run have since been reproduced on one machine and mended: all services called one replica, and a relay that had once been starved could keep a limit of a few kilobytes a second for good.
With the full run's load on each replica, does the service now keep up through a zone's outage, and are all attachments answered, so that the checker passes? One machine cannot carry that load with its relays.
A 24th of the network is the smallest slice that can, if it sends most of its chat to three replicas. What is left of the budget allows two such runs, and no second run at the full size.

**The service keeps up, and the checker passed in one run of two.** These ran 530cb9ce on 15 machines, with [the manual's slice](../docs/testnet.md#a-slice-of-the-full-size) and these changes:

    --machines 14x8,1x4 --inboxes 12 --peers 3 --peers-chat 0.82 --peers-files 0.2 --believe-founders --probe-interval 24h --warm-up 22s --load 0.475
    --ramp 10s --steady 110s --outage 20s --outage-at 71s --outage-cuts 0 --surge 0.24 --stairs 2 --surge-at 121s --duration 151s --drain 20s

Each cell has seeds 9301 and 9302. A sixteenth machine scored lowest, and was given nothing.

| | Steady, 60 s | A zone's outage | Next 10 s | Stair 1 | Stair 2 |
| --- | --- | --- | --- | --- | --- |
| Offered, Gbit/s | 1.78, 1.78 | 1.85, 1.83 | 1.75, 1.86 | 2.20, 2.25 | 2.73, 2.68 |
| Goodput | 1.76, 1.76 | 1.74, 1.74 | 1.75, 2.01 | 2.10, 2.13 | 2.40, 2.51 |
| The replicated inbox's messages a second | 10,500 | 10,500 | 10,700 | 13,300 | 16,000 |
| Its receipts' p99, s | 1.04, 1.16 | 6.2, 4.8 | 2.6, 1.9 | 1.04, 0.89 | 1.9, 1.8 |
| Its idle users' replies' p99, s | 0.9, 1.8 | 12.4, 17.0 | 10.8, 3.2 | 2.1, 0.8 | 12.8, 6.1 |
| Warm p99 of intact ends, with any reply, s | 1.6, 2.5 | 0.98, 0.97 | 11.4, 3.6 | 3.5, 1.6 | 15.4, 8.3 |

- Every small message of 2.0 million in each run was answered and read, once and in order, and no circuit broke. Seed 9301 failed on four attachments of its last stair, which were unanswered after 20 s. The earlier slice of twice this size had left 21,000.
- Replies still make the tail. The host of one replica took 36 and 40% of its time, and with three machines no other could take its copies.
- The slice says nothing of how much either mend would gain at the full size. No machine was cut off, and no drill ran.

## A slice before the next full run

The question was written before its cluster. Does that slice pass its checker twice, now that the inbox is cheaper and uploads take turns? The full size is not worth its cost until it does. The seeds are 9401 and 9402.

**It passed once, and the service recovered badly in that run.** These ran a draft of 4bec7819 on the same 15 machines, which were not chosen. The cluster cost 18 core-hours. Each cell has both seeds.

| | Steady, 60 s | A zone's outage | Next 10 s | Next 20 s | Stair 1 | Stair 2 |
| --- | --- | --- | --- | --- | --- | --- |
| Offered, Gbit/s | 1.81, 1.78 | 1.75, 1.77 | 1.76, 1.79 | 1.79, 1.82 | 2.26, 2.26 | 2.72, 2.70 |
| Goodput | 1.78, 1.78 | 1.71, 1.63 | 1.61, 1.75 | 1.79, 1.82 | 2.04, 2.18 | 2.19, 2.35 |
| The replicated inbox's receipts' p99, s, where distance takes 0.6 | 0.86, 1.28 | 4.2, 20.5 | 2.1, **62** | 2.0, **54** | 1.5, **39** | 2.1, **26** |
| Replies' p99, with intact ends, s | 0.65, 1.64 | 0.41, 0.37 | 8.7, 16 | 9.9, 15 | 3.7, 13 | 4.0, 11 |

- Every confirmed message of 2.1 million in each run was read, once and in order. Seed 9401 failed on twelve attachments of its last stair, and left three messages' outcome unknown.
- For each Gbit/s, the product took 17.6 and 17.1 cores, the rig's switches 4.3, and the hosts 6.9 and 6.0.
- In the second run the hosts took a quarter of the time of one replica and of the service. The inbox's commits took 225 ms on average even before the outage.
- We suspected the machines' tunnels, since we misread each replica's packets in 5 s as those of one. [The cause](bugs/slow-commits-starve-busy-streams.md) was another.
  The last slices had 6.2 and 4.8 s in the outage, so we feared a regression.

### The code or the machines, again

The question was written before its cluster. Is that recovery worse than 67f89e29's on the same machines, and is the beat the cause? The slice is as before, with its outage at second 41, no stairs and 100 s in all.

**Neither.** These are single runs on seed 9402, in turn on the same 15 machines, which cost 18 core-hours. All three passed their checker. The minute's backlog did not come back. [One machine has since shown its likely cause.](bugs/slow-commits-starve-busy-streams.md)

| The replicated inbox | 67f89e29 | 024ac81e | That with a beat of 40 ms |
| --- | --- | --- | --- |
| Receipts' p99, s: steady; in the outage | 1.28; 6.5 | 0.75; 4.0 | 1.00; 4.2 |
| In the next 10 s; after that | 6.5; 11.8 | 1.1; 1.2 | 1.2; 0.84 |
| Its commits' mean in the steady part, ms | 362 | 59 | 99 |
| Packets that each replica's machine sent, in thousands in 5 s | 25 to 45 | 37 to 41 | 35 to 37 |
| Time that the worst replica's host took, % | 35 | 23 | 22 |

The old build had the worst host, so the runs do not say how much of the gain is the code's. A longer beat saves few packets.

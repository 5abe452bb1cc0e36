# A replicated inbox on many machines

## The question

Does one replicated inbox with 400,000 connected users forward 35,000 messages a second for five minutes, with a receipt p99 under 250 ms, and lose nothing when a machine loses its power? What is the most that it carries?

One machine cannot say, since its replicas share a disk, a kernel and their cores with the users, and it cannot cut one's power. The smallest cluster that may answer it has six inbox machines with eight cores,
and eight with four cores for 50,000 users each.

**It does, in one run on 28 machines with six cores,** and it carried about 100,000 a second for 45 s. Five earlier runs failed.

## The first cluster

Its machines allowed a process 20,000 open files, which is 15,900 connections, and refused more. So this run had 72,000 users on five of the six machines, twelve shards, and no fault. The sixth ran `bench/inbox forward` over the HTTP API.
It is a single run of d7790884, with stairs of 12 s. The waits are the worse of the two users' machines that we read.

| Offered a second | 10,000 | 20,000 | 35,000 | 50,000 | 70,000 |
| --- | --- | --- | --- | --- | --- |
| Receipt p99, ms | 58 | 159 | 241 | 325 | 822 |
| To the recipient p99, s | 0.26 | 0.61 | 2.4 | 12.8 | 20.7 |
| Cores of the six inbox processes | 10.0 | 13.5 | 16.8 | 18.1 | 19.3 |

Every message arrived once and in order. Saving kept up throughout, but forwarding stopped at about 28,000 a second, with no machine over 70% busy.

## Why forwarding stopped

We guessed that each `ReplyAll` waited for the slowest shard. To check, we ran three processes with twelve shards on four cores, with a proxy that added 80 ms to their round trips, and timed each stage with `forward --report`.
Replies were the quick stage. Each call of `next`, even one that only deletes, holds the memory of the largest page through all its round trips. A process has room for eight, and the service made 24 at once.

| The service calls, one run each | A read at 4,000 a second, ms | A reply, ms | Carried of 12,000 a second |
| --- | --- | --- | --- |
| One process | 1,800 to 2,200 | 290 | 3,663 |
| All three, with `--api` | 390 | 260 | 9,280 |

So the service now divides the shards among processes. Deleting fell behind next, so it makes four such calls at once. A call now first takes only the memory for a page of chat, so 48 fit.

## Three clusters with 400,000 users

One machine has neither the cores nor the open files for them. Each cluster had 28 inbox machines with four cores, 21 with two for the users, and one with four for the service.
They were virtual AMD EPYC machines, whose network runs through tunnels that use their own cores. **On some, the host took away two of the four cores.** The clusters' questions were:

1. When each pair of machines shares few calls, what does a message cost, and how many shards are best? (Runs A and B.)
2. What does a budget of writes for each machine gain, is the goal then met through a loss of power, and what is the most that is carried? (C and D.)
3. With a slower pace, which commits keep too, do the weakest machines keep up? (E.)

```sh
lanternpost inbox --dir tips init --peers "$PEERS" --api 0.0.0.0:7401 --shards 28
lanternpost inbox --dir tips run   # with connections = 17300 and memory = "8 GB"
GOGC=400 inbox forward --dir tips --api "$APIS" --report 5s
GOGC=200 inbox users --inbox "$ADDRESS" --processes "$PROCESSES" --count 19048 \
  --arrivals 260 --rate "$RATES" --for 10s --start-at "$START"   # a 21st of each rate
```

The users share one inbox's key, but are placed evenly on its processes from the start. Each row is a single run. The costs are the 28 machines' at 35,000 a second, with their tunnels.

| Run | Built with the commit | Cores | TCP segments a second | Outcome |
| --- | --- | --- | --- | --- |
| A | "Delete several pages at once in the benchmark's service" | | | The users never all got in. |
| B | The same | 71 | 1,670,000 | It answered 35,000, and 41,000 of 50,000, for 10 s each. |
| C | "Share a budget of writes among a machine's sessions" | | | It collapsed at 35,000. |
| D | The same | 62 | 1,110,000 | It fell behind, and we ended it after 80 s. |
| E | "Commit no more often than a busy machine writes to its peers" | 51 | 980,000 | It kept up for 45 s, and collapsed. |

- **A** had nine shards. Each admits one new stream a minute for each MB of free disk, and these disks had 8 GB. So the users spent the run on proofs of work. The others had 28 shards, and we never compared numbers of shards.
- **B** set `connections = 15900` and left `memory` alone, which gave only 13,626 seats for 14,286 users. Some kept dialling, which adds to its cost. We ended the users before they reported their waits.
  It took 64 cores at 10,000 a second already, so nearly all the cost was for packets and syncs, not messages.
- **C** had one machine that took two to three times the CPU for a packet. Receipts' p50 was 32 to 43 ms at 35,000, but a tenth were late, by up to 54 s. We replaced that machine for D.
- In **D**, three or four machines got about 1.5 cores, where the rest used 2.3.
- In **E**, one machine got 1.3 cores, where the rest used 1.9. For 50 s, receipts' p50 was 58 ms, and 4.4% took 250 ms or more. By 120 s that was 78%.
  At 126 s another machine was cut off and lost its power. Its shard had a new leader within 1.4 s. It was started 21 s later, and led again 7 s after that.

The gains in the table compare different clusters, so they are rough. On one machine, with three processes at 3,000 a second, the budget of writes left the CPU as it was.
Receipts' p99 was 95, 118 and 113 ms without it, and 48, 64 and 123 with it, in turn. We kept it. E's change was taken out until `bench/blackbox/replicas.sh 31` had kept every promise with it. On three processes with a real disk, it saved about 1%.

## With one slow machine borne

[Another entry](slow-machines.md) has why E collapsed, and why its users' programs ended. The next cluster's questions were: does the goal now hold through a loss of power, what is the most that is carried, and what limits that?

It had 28 inbox machines with six cores, 24 with three for 16,667 users each, and one with eight for the service. The host took up to three cores from some. The least round trip was 2 ms.
The commands are those above, with `--arrivals 230` and the default `memory`. The build is "Record the fault runs on saturated cores". Users connect straight to the inbox.

**Run F** offered 35,000 a second for five minutes. At 153 s one machine was cut off and lost its power, and 41 s later it was started. All 10,499,878 messages arrived once, whole and in order, and were deleted.

| | Outside the 20 s of the failover | In those |
| --- | --- | --- |
| Receipts that took 250 ms or more | 0.24%, and 0.87% in the worst 10 s | 2.1% |
| Receipt p50 | 50 to 56 ms | 54 ms |
| Receipt p99 of the median users' machine, for each 10 s | 129 to 218 ms | 3.1 s |
| The same of the worst users' machine | 137 to 751 ms | 3.1 s |

The shard had a new leader after 1.4 s, and the longest wait for a receipt was 3.3 s. The dead machine's idle users got their replies [up to 33 s late](bugs/silent-machine-holds-replies.md).
Three machines were found slow at times, and one gave up its shard three times.

**Run G** climbed stairs of 15 s on a new store, without a fault. All 13,872,415 messages were right.

| Offered a second | 50,000 | 70,000 | 85,000 | 100,000, for 45 s | 120,000 | 140,000 | 160,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Answered, about | all | all | all | 99,000 | 116,000 | 122,000 | 92,000 |
| Receipts that took 250 ms or more | 0.96% | 1.1% | 2.9% | 7 to 10% | 20% | 56% | 94% |
| Receipt p99 of the median users' machine, s | 0.19 | 0.23 | 0.36 | 1.1 to 2.0 | 1.1 | 38 | 29 |
| Cores of the 28, with their tunnels | 64 | 74 | 84 | 92 | 101 | 106 | 96 |

At 35,000 they took 59 cores. So about 41 are fixed, and each further message costs 0.5 ms, a third of it outside the process. The limit was the weakest machine, which got about three cores. The backlog was gone 32 s after the last stair.

## Open

- From 140,000, over 1% of messages waited for up to 50 s, probably the weakest machine's shard behind its dead connections' large batches. Those are now dropped too, but that has not run at this size.
- That machine was found slow only some 15 s after those waits began, and got the shard back with its backlog 20 s later. Peers time its replica, not its queue of calls.
- Fewer, larger machines would batch better: six processes took 17 cores at 35,000 a second, and 28 take 35.

## Against PostgreSQL

These runs of d83671d9 were on four cores and one disk of a single busy machine, three of each in turn. Both had three inbox processes, 3,000 users, and the service on all three APIs, with stairs of 6 s.
PostgreSQL had one database, one synchronous standby and 1 GB of buffers, so two copies against the replicas' three. Every message arrived once and in order.

| | PostgreSQL | Replicated, six shards |
| --- | --- | --- |
| Receipt p99 at 1,000 a second, ms | 81, 85, 109 | 424, 511, 369 |
| At 4,000 | 383, 385, 434 | 200, 219, 150 |
| At 8,000 | 556, 578, 659 | 854, 1,080, 1,340 |
| Forwarded a second, of 8,000 | 3,937, 4,100, 3,742 | 7,441, 7,330, 6,920 |
| CPU µs a message, with the database's | 933, 958, 981 | 737, 748, 745 |

We did not find why the replicas' first stair has so long a tail. Its p50 was 9 to 11 ms, against 25 to 31.
PostgreSQL does not earn its code by throughput. It still earns it for now, since released inboxes use it, and the replicated store has yet to hold at full size.

# A replicated inbox on many machines

## The question

Does one replicated inbox with 400,000 connected users forward 35,000 messages a second for five minutes, with a receipt p99 under 250 ms, and lose nothing when a machine loses its power? What is the most that it carries?

One machine cannot say, since its replicas share a disk, a kernel and their cores with the users, and it cannot cut one's power. The smallest cluster that may answer it has six inbox machines with eight cores,
and eight with four cores for 50,000 users each.

**So far it does not.** With 400,000 users it forwarded about 34,000 a second for 45 s, and then collapsed, before any fault. No run of that size reached its final check, so none shows that nothing is lost.

## The first cluster

Its machines allowed a process 20,000 open files, which is 15,900 connections, and refused more. So this run had 72,000 users on five of the six machines, twelve shards, and no fault. The sixth ran `bench/inbox forward` over the HTTP API.
It is a single run of d7790884, with stairs of 12 s. The waits are the worse of the two users' machines that we read.

| Offered a second | 10,000 | 20,000 | 35,000 | 50,000 | 70,000 |
| --- | --- | --- | --- | --- | --- |
| Receipt p99, ms | 58 | 159 | 241 | 325 | 822 |
| To the recipient p99, s | 0.26 | 0.61 | 2.4 | 12.8 | 20.7 |
| Cores of the six inbox processes | 10.0 | 13.5 | 16.8 | 18.1 | 19.3 |

Every message arrived once and in order. Saving kept up throughout, but forwarding stopped at about 28,000 a second, with no machine over 70% busy.

## The second cluster

Its question: when 400,000 users need 28 inbox machines, so that each pair of them shares few calls, what does a message cost, and how many shards are best?
One machine has neither the cores nor the open files for that. It takes 28 inbox machines with four cores, 21 with two for the users, and one with four for the service.

## The third cluster

Its questions, on machines like the second's: what does a budget of writes for each machine gain, is the goal then met through a loss of power, and what is the most that is carried?

## Why forwarding stopped

We guessed that each `ReplyAll` waited for the slowest shard. To check, we ran three processes with twelve shards on four cores, with a proxy that added 80 ms to their round trips, and timed each stage with `forward --report`.
Replies were the quick stage. Each call of `next`, even one that only deletes, holds the memory of the largest page through all its round trips. A process has room for eight, and the service made 24 at once.

| The service calls, one run each | A read at 4,000 a second, ms | A reply, ms | Carried of 12,000 a second |
| --- | --- | --- | --- |
| One process | 1,800 to 2,200 | 290 | 3,663 |
| All three, with `--api` | 390 | 260 | 9,280 |

So the service now divides the shards among processes. Deleting fell behind next, so it makes four such calls at once. A process still serves only eight pages at a time.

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
Receipts' p99 was 95, 118 and 113 ms without it, and 48, 64 and 123 with it, in turn. We kept it. E's change is removed again until it has had the black-box fault runs. On three processes with a real disk, it saved about 1%.

## With one slow machine borne

The questions for two more clusters, with 28 inbox machines of six cores: does the goal hold through a loss of power, now that [a slow machine is borne](slow-machines.md)? What is the most that is carried, and what limits that?

## Open

- **One slow machine brings down all.** It answers its peers, so it keeps leading. In E it lost its shard only after 93 s, and was twice given it back. Every `ReplyAll` waits for that shard, so our first guess holds here.
  Connections then grow until every machine's seats are taken, probably as waiting sources race successors. The service adds to the load too, since it repeats a call after 6 s.
- **E may have had a wrong answer.** From 171 to 186 s, 14 of the 21 users' programs ended because a recipient failed, and a fault of the benchmark, since mended, hid why.
  Either a stream ended with an error, or a reply was repeated, out of order or changed. The service gives no serials, so a very late repeat of its own could do that.
  The inbox also refused some sources as `forgotten`. Pausing one of three processes for 14 s, at 2,000 a second, ended with every message right.
- We have not found the most that it carries. Fewer, larger machines would batch better: six processes took 17 cores at 35,000 a second, and 28 took 28 to 38.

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

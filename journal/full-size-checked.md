# The whole size, with every record checked

## The slices' questions

These were written before their cluster. [The last slice](worst-day.md#a-slice-before-the-next-full-run) once left receipts a minute late after a zone's outage, and nothing on one machine has shown that.
What were the replicas doing in that minute, and what are the 40,000 packets a second that each of their machines sends? Does the slice then pass its checker twice? It is the same slice on 15 machines, and this time the replicas' logs and sockets are kept.

**It passed on both seeds, and the backlog did not come back.** These are single runs of 34008f7b, and cost 26 core-hours. In the third, a program took about two fifths of every core of one replica and of the service, in bursts of 5 to 60 ms.

| The replicated inbox's receipts' p99, s | Steady | A zone's outage | Next 10 s | Next 20 s | Stair 1 | Stair 2 |
| --- | --- | --- | --- | --- | --- | --- |
| Seed 9402 | 0.71 | 3.95 | 0.84 | 0.88 | 0.77 | 0.92 |
| Seed 9401 | 0.68 | 3.95 | 0.81 | 0.74 | 0.69 | 0.76 |
| Seed 9402, with that program | 0.79 | 4.2 | 1.08 | 0.95 | 0.79 | 0.94 |

The hosts took 2.5 cores for each Gbit/s, where they had taken 6 to 7. **The 40,000 packets were our misreading** of counts over 5 s: no machine sent 10,000 a second.
The backlog was then [traced from the old records](bugs/slow-commits-starve-busy-streams.md), and reproduced on one machine.

## The full run's question

This was written before its cluster, once the slice had passed its checker on both seeds. Does the whole size carry 40 Gbit/s with a steady p99 under 1 s, with one replicated service on 30 machines that keeps up through an outage? Does the checker pass with every machine's record?
No slice has 6,000 relays' sparse links, or 140,000 streams that seek a new leader at once. It takes 256 machines, since 180 shared ones were three quarters busy in the last run and 53 hosts stand alone.
A rehearsal of 35 s at the full load comes first, and shows which machines lose their CPU. The run has no stairs and no drill, so that the budget lasts for draining and checking.

## The full run

**It carried the 40 Gbit/s and lost nothing, but it missed the p99, and 1,475 attachments were unanswered, so the checker failed it.** The rehearsal met the p99, and passed.
Both ran 34008f7b once, on 256 guests with eight AMD EPYC cores, and every machine's record was checked. The cluster cost 471 core-hours.
`bench/results/full-size.sh` writes the plan, and `full-size.json` is the report, less the rows for single hosts. The rehearsal had `SEED=70501`, no outage and `--steady 30s --duration 35s --drain 15s`.

No machine was replaced by a new one, since the worst lost 24% of its time in the rehearsal. The 17 worst, which lost 9% or more, changed places with the authorities and services, which have little to do.
That did not help enough. Ten others lost over a quarter for a time in the steady part, and five of those held replicas.

Times are in milliseconds, for warm small messages whose own ends had no fault. The wait includes the reply for the 30% that ask for one. [The method](where-the-time-goes.md#the-table) is as before.

| | Rehearsal, 20 s | Steady, 90 s | Outage, 21 s | Next 10 s | Last 29 s |
| --- | --- | --- | --- | --- | --- |
| Offered; carried, Gbit/s | 41.4; 40.0 | 41.3; 40.5 | 41.3; 35.1 | 41.5; 39.4 | 41.4; 45.0 |
| **The limit:** distance alone, median; p99 | 240; 620 | 240; 620 | 240; 620 | 240; 620 | 240; 620 |
| **The wait:** median; p90; p99 | 405; 640; **940** | 420; 710; **1,960** | 470; 840; 1,800 | 500; 1,020; 2,700 | 450; 770; 1,860 |
| Over the limit: median; p99 | 1.7; 1.5 | 1.8; 3.2 | 2.0; 2.9 | 2.1; 4.4 | 1.9; 3.0 |
| **Receipts alone:** median; p90; p99 | 395; 620; 880 | 405; 670; 1,600 | 460; 820; 1,760 | 480; 940; 2,350 | 430; 730; 1,720 |
| The replicated inbox's, for all its users | 400; 630; 900 | 415; 710; 3,150 | 560; 2,050; 4,500 | 570; 1,100; 2,400 | 440; 750; 1,740 |
| **Replies alone,** from their posting | 192; 290; 435 | 198; 320; 1,180 | 198; 325; 770 | 230; 490; 1,940 | 210; 340; 850 |
| Attachments: median; p99, in seconds | 1.1; 7.5 | 1.2; 47 | 1.9; 58 | 1.9; 50 | 1.4; 36 |
| **A typical message:** until it is sent | 3 | 3 | 3 | 3 | 3 |
| Its distance | 252 | 259 | 263 | 272 | 260 |
| Beyond that, until the receipt | 137 | 143 | 195 | 210 | 168 |
| Then the reply | 12 | 13 | 8 | 14 | 15 |
| **The slowest 1%:** until it is sent | 9 | 58 | 105 | 114 | 105 |
| Its distance | 413 | 273 | 301 | 287 | 284 |
| Beyond that, until the receipt | 518 | 3,570 | 1,946 | 2,228 | 1,988 |
| Then the reply | 194 | 1,757 | 53 | 1,414 | 273 |
| **The mean beyond distance** | 149 | 207 | 258 | 315 | 225 |
| Sending: on six hops' lines and in their queues | 15 | 15 | 18 | 21 | 18 |
| Waiting for a process, at six hops | 26 | 27 | Paused relays count too | 42 | 30 |
| Waiting for the rig's network, at six hops | 13 | 16 | 15 | 20 | 17 |
| The inbox's commit, with its beat and its disk | 26 | 64 | 58 | 101 | 39 |
| Not measured apart: the two TCP legs, queues inside processes, resends and longer legs | 69 | 85 | | 131 | 121 |
| **The machines' time,** %: computing in programs | 24 | 24 | 28 | 27 | 25 |
| In the kernel, which includes sending and the rig's tunnels | 33 | 33 | 31 | 35 | 33 |
| Taken by their hosts | 3 | 3 | 3 | 3 | 3 |
| Waiting for a disk | 2 | 2 | 1 | 2 | 2 |
| Idle | 38 | 38 | 37 | 34 | 38 |
| Busy, %: the median machine; the 90th percentile; the busiest | 63; 73; 81 | 64; 73; 87 | 67; 77; 87 | 68; 77; 92 | 64; 74; 91 |

| Cores for each Gbit/s | Rehearsal | Run |
| --- | --- | --- |
| **The product,** with its emulated lines and simulated users: relays; clients; inboxes and services; authorities | 8.8; 3.8; 5.0; 0.1 | 8.1; 3.6; 4.5; 0.1 |
| **The rig:** switches and supervisors | 4.2 | 3.9 |
| The machines' tunnels, and other work of their kernels | 10.5 | 9.5 |
| Taken by their hosts | 1.8 | 1.6 |

- **The check.** All 48,733,203 confirmed messages were read once and in order, and 14.9 million replies arrived likewise. Every small message was answered. No stream ended, and each of seven epochs had one consensus.
- **The service kept up.** The replicated inbox confirmed 108,000 messages a second and 3.4 Gbit/s of files. Its receipts' p99 was 4.5 s while its zone was away, and idle sources' replies took 14.8 s at the p99.
- Counting the users whose own machine, entry or exit was cut off for those 20 s, the outage's p99 was 23 s.

### Why the last were last

- **One starved replica made the steady tail.** From second 32 its host took about 65% of its time. It gave up its two leads within 5 s, but a commit waits for all three copies, and it had copies of six shards.
  The whole network's p99 was 5 to 8 s until they were moved, in seconds 66 to 70. The replicated inbox had 37% of the messages, and 61% of the slow ones.
- **Slow shared machines made the rest.** After that move the p99 was 1.2 to 1.6 s. The two client hosts that slow messages most often shared were on one machine, which lost 36% of its time.
  A message has four ends, so three such machines among 196 touch about 6% of all messages.
- **One exit had every unanswered attachment that we traced,** which is those of 15 streams on seven client hosts. It was the largest relay on a machine that was 80% busy where the others were 65%, mostly without any time being taken.
  It was late, so it shed bulk, and its line carried about a seventh of its 423 Mbit/s. In the drain it carried 280 Mbit/s, and did not get through its backlog in that minute.
  It lowered its claim, but open streams keep their exit. That is the listed bug [load-uneven](bugs/load-uneven.md).

### What stands in the way

The typical message takes 1.8 times its distance, and the machines were 38% idle. So the tail is not the whole's capacity, but a few machines that lose theirs in mid-run.
A replica's copies can move away from such a machine. A stream does not leave its entry or exit for being slow, since a hostile network could then steer it. At this size the p99 holds only while fewer than about one end in 400 is starved.

## A slice after the mends

The question was written before its cluster. Since that run, a starved replica loses its copies sooner, files give way to late chat, and a restarted machine judges all its shards before it leads one.
Does the slice still pass, and what do those cost at a zone's loss and return? One machine cannot carry that load with its relays.

**It failed once and passed once, and showed a new fault.** Both runs had seed 9403, on different machines, and cost 17 core-hours in all. The second was started to tell the code from the machines.

| | Steady | A zone's outage | Next 10 s | Next 20 s | Stair 1 | Stair 2 |
| --- | --- | --- | --- | --- | --- | --- |
| The replicated inbox's receipts' p99, s: a50ec3d4; 5ce3eee7 | 0.83; 0.71 | **8.2; 8.9** | 2.6; 0.79 | 2.3; 0.95 | 2.7; 0.73 | 2.2; 0.80 |
| Goodput, Gbit/s | 1.76; 1.76 | 1.73; 1.84 | 1.36; 1.80 | 1.44; 1.78 | 1.72; 2.17 | 2.09; 2.54 |

Neither lost a message. The first left 3,082 attachments unanswered. From second 90, one shared machine lost 55 to 64% of its time, and its three client hosts carried a sixth of their bytes.

**The outage's p99 had doubled in both.** The cause was [a fix for lines of 4 kbit/s](bugs/slow-upload-stalls.md), by which busy chat passed for a file, and so waited longer at the hung machine. One machine showed that too, in single runs:

    lanternpost testnet run peak --seed 9403 --relays 30 --median 30Mbit/s --users 2000 --clients 3 --inboxes 1 --authorities 1 --peers 3 --peers-chat 0.95 --peers-files 0.2 \
        --believe-founders --probe-interval 24h --epoch 1m --turnover 10m --load 0.3 --steady 25s --outage 14s --outage-at 10s --outage-cuts 0 --duration 28s --drain 10s

| | 34008f7b | 5ce3eee7 | Without that fix | With it only where no other machine would do better |
| --- | --- | --- | --- | --- |
| Receipts' p99 in the outage, s | 3.9 | 6.1 | 3.9 | 3.95 |
| The longest wait, s | 5.9 | 12.8 | 6.0 | 9.3 |

The last column is kept. It has not been run on many machines.

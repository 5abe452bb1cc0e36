# Where the time goes

## The question

This was written before the cluster started. At the full size, a warm message's p99 was 0.85 s, where distance alone takes 0.61 s, and no stair above 41 Gbit/s was carried.
On one machine a message waits only about 30 ms beyond its distance, and at the full size its median waited 135 ms more. One machine cannot say what those are spent on, since it has neither 6,000 relays' sparse links nor a network between machines.

So the run asks how the typical wait and the slowest hundredth split into distance, lines, waiting for a process, commits and the rig's own network. It asks that for the steady load, an outage and stairs to 62 Gbit/s.
It has the last run's machines, and half its length. Four machines rehearse the commands first.

## The table

This is one run of 9a6721fa, whose relays and clients are those of 81d37841. It had 6,000 relay processes, seven authorities, 426 lone inboxes and 400,000 users.
`bench/results/time-spent.json` is its report, less the rows for single hosts. The plan was that of `bench/results/full-size.sh` at 81d37841, with seed 75002, no joiners and these flags, so no drill was held:

```sh
--believe-founders --probe-interval 24h --steady 55s --outage-at 56s --surge 0.24 --stairs 4 --surge-at 105s --duration 165s --drain 20s
```

Of 226 machines with eight cores, 18 scored under 65% of a good one in `bench/machine-speed.py` and were given nothing. The other 208 add up to 192 good ones, where the last run's added up to 213.
Each sum is relative to its own run's good machines. The run cost 280 core-hours.

**It missed the target, and did much worse than the last run.** Offered 41 Gbit/s, it carried 26 with a p99 of 2.4 s, where cd1baa1a carried 40.7 with 0.85 s.
Nothing was lost, repeated or reordered among 54 million messages, and no circuit broke. But 40,330 small messages were unanswered 20 s after the last stair, so the checker failed it.

Times are in milliseconds, for warm small messages whose own ends had no fault. A wait includes the reply for the 30% that ask for one.

| | Ramp, 5 s | Steady, 40 s | 10 s after the outage | Last stair, 15 s |
| --- | --- | --- | --- | --- |
| Offered; carried, Gbit/s | 26; 15, still filling | 41; 26 | 41; 20 | 62; 21 |
| **The limit:** distance alone, median; p99 | 240; 610 | 240; 610 | 240; 610 | 240; 610 |
| **The wait:** median; p90; p99 | 445; 720; 1,120 | 610; 1,120; 2,400 | 720; 1,660; 5,100 | 800; 2,050; 15,400 |
| Over the limit: median; p99 | 1.9; 1.8 | 2.5; 3.9 | 3.0; 8.4 | 3.3; 25 |
| **A typical message:** until it is sent | 4 | 5 | 6 | 7 |
| Its distance | 255 | 292 | 297 | 297 |
| Beyond that, until the receipt | 176 | 289 | 392 | 463 |
| Then the reply | 11 | 15 | 20 | 25 |
| **The slowest 1%:** until it is sent | 12 | 91 | 1,024 | 1,174 |
| Its distance | 357 | 293 | 270 | 256 |
| Beyond that, until the receipt | 643 | 3,384 | 7,809 | 16,185 |
| Then the reply | 293 | 268 | 843 | 511 |
| **The mean beyond distance** | 193 | 400 | 646 | 930 |
| Sending: on six hops' lines and in their queues | 9 | 15 | 17 | 20 |
| Waiting for a process that is busy, napping or without a CPU, at six hops | 39 | 106 | 178 | 182 |
| Waiting for the rig's network between machines, at six hops | 35 | 50 | 49 | 63 |
| The inbox's commit, with its beat and its disk | 28 | 36 | 61 | 52 |
| Not measured apart: the two TCP legs, queues inside processes, resends and longer legs | 82 | 193 | 341 | 613 |
| **The machines' time,** %: computing in programs | 18 | 26 | 29 | 30 |
| In the kernel, which includes sending and the rig's tunnels | 29 | 33 | 35 | 36 |
| Taken by their hosts | 16 | 13 | 12 | 11 |
| Waiting for a disk | 3 | 2 | 1 | 1 |
| Idle | 34 | 26 | 24 | 22 |
| Busy, %: the median machine; the 90th percentile; the busiest | 64; 79; 87 | 75; 84; 90 | 78; 85; 92 | 80; 87; 94 |
| **The worst twentieth of the machines:** % of all messages' ends; of those over 1 s | 5; 23 | 5; 13 | 4; 9 | 4; 9 |
| Their time that their hosts took, % | 37 | 27 | 26 | 41 |

**How it is counted.** The limit is each message's round trip over the shortest leg of its own path, from the emulated delays. The least time on lines and for one sync is left out, so the true limit is a few milliseconds more.
The limit of the load is the 87 Gbit/s of the scarcest position's lines. The stages come from each client's own clock. The typical message is the mean of the middle tenth by wait.
The hops' rows are the means over all datagrams of up to 1,000 bytes, reports included, times the hops of a round trip. A commit is timed on the services' replies. The machines' time is from `/proc/stat`.

## Why the last were last

- **They waited for processes, and not for lines or disks.** The relays' lines were 30% used, and no band above 45%. A datagram's p99 on a line was under 32 ms in the steady part, while its p99 unread at an exit was between 256 and 512.
- **The tail is not distance.** The slowest hundredth had a path as long as a typical message's, and spent 84% of its wait beyond that.
- **Slow machines explain only part of it.** Hosts took over a quarter of the time of 27 machines. But in the steady part the worst twentieth held only 13% of the slow messages' ends.
- **Large relays are what slow messages most often share.** From the steady part on, each phase's first is an exit of 600 Mbit/s or more, though none has over 2% of them. In the steady part an exit's unread p99 is one power of two above an entry's or a middle's.
- **Nodes shed a third of the load while a quarter of the CPU was idle.** About 700 relays were shedding, against about 100 in the last run. From 41 to 62 Gbit/s offered, the carried load fell, and the idle share fell only from 26% to 22%.
  So the machines were neither simply full nor merely waiting. Scheduling delay on a crowded guest makes a node late, and a late node sheds work that its CPU could have done.

## What this run cannot say

It does not say how much of the fall is the machines' and how much the code's. These machines were a tenth fewer by their scores, and their hosts took twice the share of their time.
The code has changed since cd1baa1a, the founders were believed, and the hosts now count their datagrams' waits. Only runs of both commits on the same machines can separate those.
Either way, a loss of about a sixth of the CPU coincided with a loss of over a third of the goodput, and that cliff is the first thing to remove.

## What to do, in order

1. Make a full node level off. Shed by what the CPU can do, and where the work enters, and no longer by lateness alone.
2. Give each machine less to do. The kernel takes more than the programs, at 570,000 datagrams a second for each Gbit/s carried.
3. Spread a large exit's work, since one reader holds up all its circuits.
4. Measure the TCP legs and the queues inside processes, which are half of the mean beyond distance.

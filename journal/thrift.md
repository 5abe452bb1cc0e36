# Thrift behind a node that sheds

## The problem

A machine that was offered twice what it carries kept a third of its best, and at three times it left small messages unanswered. [The run at the full size](where-the-time-goes.md) fell off the same cliff.
Chat is never shed, so it took most of the CPU. Each transfer left a first window of 256 cells in the relays, to be shed at the last hop. And the inbox dropped its beat when it needed it most, because it took a slow service for one in lockstep.

The rule that we looked for is that a message must cost a fuller node less, and that work is held back where it enters. [The manual](../docs/congestion.md#when-a-cpu-is-short) has what we built.

## Method

The runs are `peak` with 16 relays, 1,200 users, two client hosts and two inboxes, for 20 s on two cores. Two builds ran side by side and swapped cores between rounds.
Other work kept the 32-core guest at a load average of 40 to 140, and one build's rate varied by half between rounds. So compare only within a pair.
*In order* is the Mbit/s that circuits delivered in order, from a counter that was added for these runs. *Whole* is the goodput, which counts only whole attachments.

## What each change gains

Each figure is one pair on seeds 1 to 5, offered 330 to 400 Mbit/s.

| Change | In order, without and with | Chat's p99, s | Kept |
| --- | --- | --- | --- |
| A beat of 40 ms on a full machine, with 08c8de6a's cheaper naps | 65, 87 | 1.20, 1.11 | Yes. The two were not measured apart. |
| The word of shedding, with all that follows it | 109, 146 | 0.85, 1.47 | Yes. Gathering was not measured alone. |
| Of that, a first window of 32 cells | 69, 126 | Unanswered, 2.10 | Yes |
| Of that, no early pings or tests of the path | 213, 250 | 1.24, 1.22 | Yes |
| A gap of 700 ms, for 450 | 171, 169 | 1.20, 1.50 | No |
| Shedding after 150 ms, for 500 | 134, 125 | 1.27, 1.20 | No |
| Chat in trains | 105, 80; 145, 167 | 1.62, 2.15; 1.85, 1.75 | No |
| Reports on chat that wait 1 s | 193, 190 | 1.85, 1.75 | No |
| A node that sheds takes only 180 ms for a stall (b1c15f34) | 106, 132; 94, 129; 113, 139 | 1.31, 1.66; 1.35, 1.43; 1.44, 1.80 | No |
| That, and it bears twice the lateness | 101, 145; 90, 134; 98, 120 | 1.88, 1.58; 1.75, unanswered; 1.55, 2.03 | No |

The last two rows tried to shed by what the CPU can do, since about a tenth of it stays idle. The first of them gains a quarter, and is the best next step.
But it fails `TestStallsOnAFullMachineShedBulk`, because a full machine that stalls for 140 ms at a time then admits all its bulk. It needs a way to tell that from ordinary lateness.

**A wrong guess.** At first a node shed only if it had a limit for bulk or a full machine. A relay that chat alone fills has neither, so half a second of packets that lie unread for 30 ms now counts too.
In `TestASurgeAtAShortCPUIsAnsweredInTime`, that took a slow exit's goodput from 1.0 to 5.6 Mbit/s, and chat's p99 at a slow entry from 12.4 s to between 1.0 and 1.3.

**The wire.** The word is a new kind of link cell, which older peers skip. A bit of the report's `run` would have been free, but an older peer would read it as 4,096 more packets received.
A relay that lies can slow its own circuits, as it could before. The searching adversaries do not yet try that lie.

## On new seeds

Each cell has seeds 6601 to 6603, and the first row has the first two. "None" means that over 1% of small messages were unanswered after a drain of 3 s.

| Offered | In order, 81d37841 | Now | Whole, 81d37841 | Now | p99, 81d37841 | Now |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | 101, 105 | 103, 105 | 96, 95 | 97, 94 | 0.54, 0.51 | 0.66, 0.48 |
| 200 | 197, 160, 103 | 210, 201, 166 | 165, 135, 82 | 185, 175, 137 | 0.62, 0.82, 0.76 | 0.99, 1.03, 1.10 |
| 300 | 73, 82, 62 | 125, 125, 95 | 52, 52, 47 | 88, 92, 64 | 0.96, 1.33, none | 1.16, 1.17, 1.34 |
| 400 | 58, 45, 23 | 107, 105, 113 | 36, 30, 14 | 69, 60, 80 | None | 1.26, 2.95, 1.52 |
| 600 | 23, 19, 20 | 32, 19, 28 | 13, 10, 10 | 21, 12, 17 | None | None |

**The goals are missed.** They were to keep 85% of the best rate at 1.5 times that load and 70% at twice, and to answer everything at three times. We keep 57 to 62% and 51 to 68%, and three times still collapses.

**The price.** Near the limit, chat's p99 is 0.2 to 0.4 s longer. So the load that is carried with a p99 under 1 s may not have risen. The calm run with 0.66 s had 0.46 s of distance, and its slowest messages waited one gap more, so a node there probably shed for a while.
That misses the goal that calm waits pay nothing. We guessed that one stall passed for proof, since it sets a limit for a second. But counting the limit only for 125 ms after the node was late left that seed at 0.70 s.
A relay that dies behind a node that sheds should be found later. That and the full size were not measured.

## On a machine of its own

81d37841 and 3801d8cc, which has this release's other changes too, ran alternately on a 32-core AMD EPYC guest that ran nothing else. Each cell has seeds 6701 to 6703.
The host took 5 to 13% of the cores' time in the stairs, but 44% in 81d37841's first run, which therefore says little.

    lanternpost testnet run peak --duration 20s --drain 10s --seed N
    lanternpost testnet run peak --relays 240 --median 40Mbit/s --users 16000 --clients 20 --inboxes 20 --authorities 1 --lanes 25 \
        --probe-rate 4000Mbit/s --probe-interval 24h --believe-founders --epoch 1m --turnover 10m \
        --load 0.24 --steady 15s --surge 0.42 --stairs 3 --duration 60s --drain 10s --seed N

| | 81d37841 | 3801d8cc |
| --- | --- | --- |
| `peak`: small messages' p99, ms | 644, 698, 503 | 715, 703, 615 |
| Over the p99 of the distance of that run's paths | 1.06, 1.13, 1.30 | 1.27, 1.13, 1.10 |
| Attachments' p99, s | 4.8, 5.1, 5.4 | 9.9, 6.1, 5.2 |
| Offered 1.6 Gbit/s: goodput; warm p99, s | 0.03, 1.35, 0.92; none, 0.83, 0.98 | 0.87, 1.43, 1.23; 8.7, 0.76, 1.16 |
| Offered 2.5 | 0.02, 0.47, 0.29; none, 40.5, 32.5 | 0.22, 1.48, 1.05; 19.0, 1.58, 1.68 |
| Offered 3.4 | 0.01, 0.15, 0.24; none | 0.29, 0.42, 0.30; none, 28.5, none |
| Offered 4.3 | 0.02, 0.22, 0.29; none | 0.29, 0.28, 0.21; none |

In two runs of three, the cliff has moved by one stair. It is still there, and every run of the stairs left small messages unanswered. No run broke a promise or a circuit.
On `peak` the p99 was higher in each pair. The runs draw different paths, and their ratios to distance overlap, so three pairs neither show nor rule out a cost.

**What stands in the way.** At twice the best load, chat alone fills the cores, and nothing refuses it where it enters. A node also still sheds by its lateness, while CPU is idle.

# Leaving room after a stall

## The problem

In [a surge whose chat fits](lagging-readers.md), chat's p99 was 1.6 to 2.7 s. Without the attachments, the same chat on the same cores had 0.69 s, which is the floor. So bulk cost chat a second or more.

A trace of each node showed why. Nodes shed bulk only from 30 to 40 ms of lateness, so bulk filled the machine, and each client host always had work for its third of a core.
Every few seconds its collector then took 200 to 600 ms, in which it hardly read. The backlog that it read next passed for a high rate, so it granted more than before the stall.

We first suspected that a trickle made bulk dear. That was wrong: trains still averaged 6 to 13 packets.

## What we chose

A node that carries chat, and has been over 60 ms late, becomes *cautious* for up to 10 s. It then sheds bulk from 18 ms of lateness, never raises its limit while it is late, and raises it only slowly afterwards.
A node that has not stalled acts as before. [Always shedding sooner](short-cpu.md#busy-conversations-behind-a-late-node) had lost, since it would lower the load that counts as carried.

These runs played seconds 13 to 36 of `sudden-surge --users 3000 --chat 0.35 --seed 9200`, on five cores of a busy AMD EPYC guest. Each figure is one run, and goodput counts only whole attachments, with a drain of 5 s.

| Each row adds to the one above | Chat's p99, s | Goodput, Mbit/s |
| --- | --- | --- |
| Before | 2.65, 2.15 | 124 |
| Longer pages, in place of pacing | 1.62, 1.66 | 134, 177 |
| Caution | 1.23 | 94 |

A first form counted lateness five times over for uploads and downloads alike. Their limits differ, so downloads fell to about 10 Mbit/s while uploads kept 100.
Its p99 was 2.4 s, because the inbox stood still for a second or so as the surge began. We did not find why, and did not see that again.

## Results

The whole surge was played with `--epoch 1h --warm-up 15s`, and the two builds alternated on the same five cores. The new one also has other savings of CPU.
The guest was quicker in these runs than in that of seed 9200, in which the old build had a p99 of 1.81 s. So **both builds met the goals** of 1.5 and 2.5 s here.

| Seeds 9301 to 9303 | f145ff1a | The new code |
| --- | --- | --- |
| Chat's p99, s | 1.10, 1.25, 1.28 | 0.88, 0.91, 1.04 |
| Its p99.9 | 1.33, 1.58, 1.56 | 1.11, 1.14, 1.28 |
| Attachments' p99 | 20.7, 25.2, 21.3 | 23.2, 17.7, 21.6 |

With all the chat, which does not fit, one run of seed 9203 had a p99 of 5.3 s, where the goal is 27. A shortened run in a busier spell had 10.5.

## The price

Far past the limit, a cautious node gives up bulk for chat. These are single runs of `peak` for 22 s, with 32 relays, 1,600 users and a drain of 4 s, without and with caution.

| Offered, Mbit/s | Cores | Chat's p99, s | Goodput | Circuits rebuilt |
| --- | --- | --- | --- | --- |
| 393 | 5 | 0.63, 0.59 | 366, 364 | 0, 0 |
| 491 | 5 | 0.95, 0.87 | 350, 355 | 0, 0 |
| 459 | 3 | 2.95, 1.12 | **86, 57** | 165, 3 |

## What is left

**A large machine still collapsed.** On 32 cores, with 240 relays and 16,000 users, one run offered 2,615 Mbit/s for 25 s, which is about a third more than they carry.
Goodput was 403, chat's p90 was 7 s, and 3,171 circuits were rebuilt. Two client hosts that we traced were mostly prompt, but three of the four fastest relays were 1 to 3 s late with almost no bulk.
They may have had less than their chat needs of a full machine. It was also that guest's first run, which [has been the worst before](surge.md#three-seeds-at-the-whole-size).

We tried giving a relay all its threads once it is 80 ms late, since its CPU time cannot show the need on a full machine. On four cores the p99 was 1.07, 0.98 and 0.85 s with that, and 0.88, 0.99 and 0.95 without, so it was not kept.
With 60 relays on five cores, offered 699 Mbit/s, it was 1.07, 1.18 and 1.29 s against 1.14, 1.17 and 1.36, for goodputs of 292 to 469 against 280 to 357.
Those runs had no such collapse, so it is still the next thing to try on the large case.

An inbox on a full machine sometimes makes 500 to 1,000 commits a second, because it takes its service for one that replies in lockstep. We guessed that chance kept that up, but asking for three times the proof did not end it.

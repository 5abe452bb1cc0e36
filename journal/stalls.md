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

## Why goodput falls past the limit

We found three causes, and have mended none. Profiles of a collapsed run showed no new work: relays resent 0.5% of their packets, and spent two fifths of their time in system calls.

The real runs below had a quiet 32-core AMD EPYC guest, with the small cases side by side on cores of their own. Each sent for 23 to 25 s, and goodput counts only whole attachments, so it understates what moved.
The four-core `peak` has `--relays 48 --median 40Mbit/s --users 1800 --clients 3 --inboxes 3 --lanes 120`, and seeds 9411 to 9413.

**Chat takes most of the CPU, and grows with the load.** Four cores carry about 280 Mbit/s. Of 542 offered, the chat alone took 2.9 to 3.2 cores, though it is a sixteenth of the bytes.
Chat goes first, so bulk gets under a core. Goodput can stay level only if chat grows cheaper on a full machine, as it might with naps of over 20 ms. We did not try those.

**The rig starves the fastest relays.** Above 500 users for each client host, it runs those hosts and the inboxes [at a niceness of -10](scale.md#whose-waits-they-were). The busiest relay then ran for 0.55 s a second, while its threads waited for 1.3, on a machine that was 14% idle.
These runs offered [the 32-core case](#what-is-left) 2,615 Mbit/s, in the order of the rows. Each cell has one run with [caution's cut](#without-the-cut), and one without. The fall to 403 did not recur.

| Who goes first | Goodput, Mbit/s | Chat's p99, s | Circuits rebuilt |
| --- | --- | --- | --- |
| Client hosts and inboxes, as the rig has it | 1,407, 1,547 | 1.20, 1.22 | 122, 144 |
| The first 40 relays too, which include the busiest | 1,931, 1,808 | 0.98, 1.20 | 4, 24 |
| All hosts alike | 2,078, 1,927 | 0.97, 1.06 | 0, 0 |

So with equal shares that machine kept its best goodput. On four cores, favouring eight relays ended the rebuilding and lowered the p99, but gained no goodput.
We left the rig alone, since the rows did not alternate, and earlier figures were taken with it.

**Caution cuts without end.** A cautious node lowers its limit for bulk at a rate of up to 1.7 a second while it is late, and raises it at 0.6 at most while it is not.
So one that is late for over a quarter of the time ends with almost no bulk, even if bulk is not why it is late. That fits the machine of [the second full run](full-size.md#the-second-full-runs-question) that lost half its time to its host, and carried 5 of 85 Mbit/s.

In virtual time, we gave one node 20 senders of bulk and chat, and stopped it for half the time, in random pauses of 60 ms on average. Without pauses it reads 93 Mbit/s. Each figure is one seed.

| Part of caution that is left out | Bulk, Mbit/s | Chat's p99 over that hop, ms |
| --- | --- | --- |
| None | 2.3, 5.3, 1.7 | 311, 257, 301 |
| Shedding from 18 ms | 6.4, 8.7, 2.6 | 308, 261, 283 |
| Slow growth | 4.3, 7.7, 2.7 | 308, 269, 267 |
| Dividing the limit by the lateness | 6.4, 11.4, 2.9 | 313, 260, 277 |
| Never raising it while late | 12.4, 11.9, 10.0 | 310, 219, 305 |
| **Those last two, which are the cut** | 20.7, 19.9, 16.2 | 363, 287, 373 |
| All | 24.0, 25.9, 20.3 | 388, 569, 495 |

### Without the cut

The cut is one line of `strength.update`. Builds with and without it alternated three times. The paused case has 24 relays and 1,600 users, and stops all relays and client hosts for half the time, in random pauses of 40 ms on average.

| Case, and Mbit/s offered | Goodput with the cut | Without | Chat's p99 with it, s | Without |
| --- | --- | --- | --- | --- |
| Paused on five cores, 96 | 10, 11, 11 | 26, 29, 27 | 0.75, 1.06, 0.93 | 0.83, 1.03, 0.95 |
| Paused on two, 96 | 8, 8, 9 | 13, 11, 10 | 1.76, 2.49, 1.39 | 1.16, 1.49, 1.53 |
| `peak` on four, 298 | 188, 281, 281 | 282, 283, 280 | 0.79, 0.75, 0.71 | 0.64, 0.74, 0.72 |
| `peak` on four, 542 | 45, 160, 154 | 200, 156, 119 | 2.19, 1.47, 1.48 | 1.19, 1.16, 1.51 |
| The same, with eight relays favoured | 42, 121, 158 | 237, 260, 205 | 1.46, 1.03, 1.04 | 0.88, 0.97, 1.24 |
| The short surge on five, 446 | 56, 122, 119 | 186, 147, 153 | 1.71, 1.13, 1.12 | 1.13, 1.29, 1.26 |
| The short surge on four, 446 | 46, 52, 58 | 60, 66, 56 | 5.24, 2.10, 1.55 | 2.40, **2.63, 2.43** |

The first run with the cut was also the guest's first, and its host was busier then. In the other two, removing the cut raised a surge's p99, and lowered the 32-core goodput by 7%. So the cut stays, [but only for want of CPU](bugs/pauses-shed-all-bulk.md).

Even without it, the paused case carried under a third of its load with 70% of the CPU idle, so the older rules also take a pause for a lack of CPU.
Two of them [now also wait for a lack of CPU](bugs/pauses-shed-all-bulk.md).

## What is left

**A large machine collapsed once.** On 32 cores, with 240 relays and 16,000 users, one run offered 2,615 Mbit/s for 25 s, which is about a third more than they carry.
Goodput was 403, chat's p90 was 7 s, and 3,171 circuits were rebuilt. Two client hosts that we traced were mostly prompt, but three of the four fastest relays were 1 to 3 s late with almost no bulk.
They may have had less than their chat needs of a full machine. It was also that guest's first run, which [has been the worst before](surge.md#three-seeds-at-the-whole-size).

We tried giving a relay all its threads once it is 80 ms late, since its CPU time cannot show the need on a full machine. On four cores the p99 was 1.07, 0.98 and 0.85 s with that, and 0.88, 0.99 and 0.95 without, so it was not kept.
With 60 relays on five cores, offered 699 Mbit/s, it was 1.07, 1.18 and 1.29 s against 1.14, 1.17 and 1.36, for goodputs of 292 to 469 against 280 to 357.
Those runs had no such collapse. It is untried on the large case, where the rig's priorities should be made equal first.

An inbox on a full machine sometimes makes 500 to 1,000 commits a second, because it takes its service for one that replies in lockstep. We guessed that chance kept that up, but asking for three times the proof did not end it.

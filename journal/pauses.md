# Telling a pause from a lack of CPU

This design was built in 561a29d1, and taken out in b95fea1b. [At the full size](full-size.md#the-fourth-full-runs-question) it carried more bulk, but small messages' p99 was 1.00 s against 0.85.
Its test had also allowed a stalled node 10 s to shed, and after the former 3 s it still admitted 0.61 of its bulk, where the limit was 0.2.

## The problem

On the top stairs of [the second full run](full-size.md#the-second-full-runs-question), a tenth of the machines lost 37% of their time to their hosts, and their users got 28% of what they offered.
Users on the sound machines got about 79%, however busy their own was. That fits their paths' crossing the bad tenth, though the records do not prove it.

A node shed bulk whenever packets lay unread, and [sooner once it had stalled](stalls.md). But no shedding shortens a pause. Paused half the time, a small network carried 10 Mbit/s of 96, and its chat was hardly quicker for that.

## What we built

Shedding can save only the part of a wait in which the process was working, or its neighbours were. So each rule that sheds now goes by the wait times the larger of two shares.
One is the process's use of a core. The other rises from 0 to 1 as the machine's use goes from 80 to 93%, not counting stolen time. A fifth always counts, for a process that is given almost no time.
A program that measures neither, such as an app or the replay, counts the whole wait.

Pauses then no longer need a high threshold. So it is 15 ms for all, and caution is gone, with its deep cut and its varying allowance for a node's own queue.

## The options

The cases are those of [the earlier entry](stalls.md#without-the-cut), for 22 s with a drain of 4 s. Builds ran side by side on their own cores of a 32-core AMD EPYC guest.
Each cell is one run, and gives goodput in Mbit/s and chat's p99 in s. On two machines without pauses, the same load of 96 gave 92.

**The least wait of the last 300 to 600 ms,** as in CoDel, was our first design, since it needs nothing from the system. A pause's backlog drains by itself, and an overload's stands.

| | Before | Least wait over 20 ms | Over 12 ms, with a deep cut |
| --- | --- | --- | --- |
| Paused half the time, on four cores | 9, 1.06 | 87, 1.04 | 86, 1.07 |
| One of two machines and its switch paused a third of the time | 73, 0.83 | 90, 0.83 | 90, 0.83 |
| Four cores offered 542, at equal priorities | 81, 1.06 | 214, 1.98 | 119, 1.62 |
| The same with client hosts and inboxes first | 124, 1.86 | 119, **6.41** | 143, 2.00 |

It lost because it learns of a real overload half a second late. In virtual time, a paused node that was flooded kept chat for 1.1 to 1.8 s at the p99, where the old rules had 0.2 to 0.3 and the chosen ones have 0.4 to 0.7.

**The weighted wait** acts at once. These runs have equal priorities. The last column is nearest to what we kept, but still counted at least a quarter of each wait.

| | Before | 12 ms, deep cut | 20 ms, deep cut | 30 ms | **15 ms** |
| --- | --- | --- | --- | --- | --- |
| Paused, on four cores | 11, 0.97 | 40, 1.01 | 85, 1.01 | 87, 1.04 | 71, 1.02 |
| Paused, on two, which that fills | 8, 0.93 | 32, 1.37 | 63, 1.30 | 81, 1.85 | 39, 1.11 |
| Four cores offered 298 | 277, 0.89 | 255, 0.85 | 274, 0.87 | 276, 0.79 | 279, 0.85 |
| Offered 542 | 80, 1.09 | 49, 1.11 | 70, 1.29 | 87, 1.85 | 95, 1.37 |
| The short surge on five | 56, 1.62 | 52, 1.42 | 59, 1.60 | | 68, 1.60 |
| Another seed of it | 143, 1.30 | 67, 1.08 | 129, 1.24 | | 131, 1.16 |

## Results

The code before and after alternated three times, each pair on a seed of its own. The last row is one pair. The last two rows have equal priorities.

| Case, and Mbit/s offered | Goodput before | After | Chat's p99 before, s | After |
| --- | --- | --- | --- | --- |
| Paused half the time on four cores, 96 | 10, 12, 10 | **84, 90, 82** | 0.85, 0.89, 1.13 | 0.96, 0.94, 1.29 |
| One of two machines paused a third of the time, 96 | 71, 87, 79 | 89, 90, 88 | 0.79, 0.74, 0.93 | 0.85, 0.75, 1.00 |
| The short surge on five cores, 444 to 482 | 203, 278, 272 | 178, 263, 226 | 1.13, 1.00, 1.04 | 1.03, 0.88, 1.01 |
| The same at equal priorities | 193, 312, 286 | 161, 255, 203 | 1.16, 0.91, 1.04 | 1.09, 0.96, 1.03 |
| Four cores, 542 | 148, 311, 276 | 210, 288, 255 | 1.11, 0.92, 0.98 | 0.90, 0.87, 1.00 |
| 32 cores, 2,617 | 2,312 | 2,091 | 0.83 | 1.02 |

The surge's p99.9 was 1.09 to 1.28 s. We did not play the whole surge.

**The price** is of two kinds. Behind pauses, chat's p99 rose by up to 0.16 s, since a pause now leaves bulk to be read too. And a machine that is really full carried less in nine pairs of ten, by 5 to 29%.
We guessed that a threshold of 20 ms would win that back. In two pairs of the surge on four cores it gave 67 and 68 Mbit/s for 86 and 67, so 15 stayed.

## What is left

- **The pauses were signals that stopped processes.** Stolen time is left out of the machine's use by reasoning, and none of these runs tested that.
- **A full machine does not reliably keep 90% of its best.** In one benchmark four cores carried 279 Mbit/s of 298, and 95 of 542. The doubled chat [takes most of their CPU](stalls.md#why-goodput-falls-past-the-limit).
  In `bench/carry`, an overloaded entry or exit on one core was 85 to 96% busy before and after, and the builds differed by no more than repeated runs did.
- The first design carried far more on a full machine, at twice the p99. We did not try the two together.

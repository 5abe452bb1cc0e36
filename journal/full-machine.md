# A full machine

## The problem

[Thrift](thrift.md) moved the cliff and did not remove it. At three times its best load a machine still collapsed, and nodes shed bulk while CPU was idle.
[The manual](../docs/congestion.md#when-a-cpu-is-short) has the rules that replaced caution.

## Method

The runs are `peak` on AMD EPYC guests of 32 cores that ran nothing else. The small case has 16 relays and 1,200 users on two cores for 20 s, with up to 16 such runs side by side.
*In order* is the Mbit/s that circuits delivered in order, from a counter that was added for these runs. *Whole* counts only whole attachments.
Two runs of the same build differed by about 5%, and runs at different times by 10%, so smaller gains below are not shown.

## The causes

1. **Lateness passed for death.** The largest relay gets the least of a full machine, and ran a second late. Its neighbours called it silent, so successors raced and clients moved.
   Relays then opened over 600 links a second, where 80 is usual, and those handshakes took the CPU that was left. This was the collapse.
2. **Lateness passed for load.** A node cut bulk from 18 ms of lateness, of which its own nap explains 10. Cuts were quick and growth was slow, so a tenth of the CPU stayed idle.
3. **Transfers trickled.** Hundreds of them shared a small grant, and their windows fell to two cells. Trains had 3.7 packets, where a calmer run had 7.6.
4. **Busy conversations became bulk,** which is what a full node sheds. Their answers did too, since an exit is not told that the client is short.
5. **The rig was one cause.** Its service posted a stream's replies one at a time, so a full inbox's beat allowed each stream 25 a second. It now posts those that wait together. We did not measure that change alone, and 81d37841 below has the old service.

The rig also runs clients and inboxes ahead of relays. With equal priorities thrift rebuilt 7 circuits in place of 470, but left as many runs unanswered. We left the priorities alone.

## What each change gains

Each figure is the mean of seeds 1 to 3 on two cores, which carry about 185 Mbit/s. The first row adds to thrift's limit, and each other row leaves one part out of the whole.

| Change | Offered | In order, without and with | Chat's p99 without, s | With |
| --- | --- | --- | --- | --- |
| The limit goes by CPU, and settles at 50 ms on a full machine | 330 | 81, 113 | 1.2 to 1.9 | 1.7 to 2.5 |
| A node that sheds may be 3 s late | 600 | 28, 66 | Unanswered, and 755 circuits rebuilt | 6.9, 9.3 and unanswered, with none rebuilt |
| A window of at least 32 cells, and trains a second apart | 300 | 113, 134 | 1.5 to 1.9 | 1.6 to 1.7 |
| Reports on chat wait | 300 | 120, 134 | 1.5 to 2.1 | The same |
| Acknowledgements wait, then at both ends | 300 | 130, 134 | 1.6 to 1.9 | The same |
| Chat in trains, which saves 15% of the kernel's messages | 300 | 138, 134 | 1.5 to 2.0 | The same |
| A gap that follows the queue, in place of 450 ms more than it | 170 | 174, 175 | 0.94 to 1.17 | 0.78 to 1.01 |
| The same | 300 | 148, 134 | 1.6 to 2.0 | 1.6 to 1.7 |

So the gap grows quickly to 400 ms, and slowly from there. Trains are 450 ms apart, since a receiver forgets a sender after 500.
An exit's acknowledgements do not wait, because an older client would take that for a failure.

**What failed.** Bearing 90 ms moved a tenth more, with a p99 of up to 2.8 s, and bearing 30 moved 16 to 29% less. A longer gap for shorter paths raised the p99.
On four cores these gained nothing that we could show: calling a machine full only from 93%, half the gain, a window of 96, a beat of 80 ms, naps of 12 or 32 ms, holding an exit's answers for 100 ms, and trusting its word for 20 s.
One threshold for all nodes halved the goodput in `TestANodeThatIsOfferedFarTooMuchKeepsItsGoodput`, so a node with a core to itself keeps the shorter ones.

## On new seeds

These are seeds 7201 to 7203 on two cores, with 81d37841 beside 9c1937d1. "None" means that over 1% of small messages were unanswered after a drain of 5 s.

| Offered | In order, 81d37841 | Now | Whole, 81d37841 | Now | p99, 81d37841 | Now |
| --- | --- | --- | --- | --- | --- | --- |
| 170 | 83, 169, 179 | 171, 170, 177 | 64, 156, 160 | 154, 152, 160 | 0.85, 0.87, 0.62 | 0.91, 0.88, 0.57 |
| 220 | 61, 178, 224 | 165, 216, 225 | 43, 151, 204 | 116, 192, 205 | 0.95, 1.06, 0.68 | 1.35, 1.09, 0.75 |
| 270 | 51, 72, 94 | 184, 218, 233 | 56, 62, 80 | 138, 156, 187 | 5.6, 1.09, 0.97 | 1.33, 1.71, 1.15 |
| 350 | 26, 88, 67 | 120, 178, 170 | 21, 68, 51 | 87, 115, 134 | None, 0.97, none | 2.4, 2.3, 1.32 |
| 450 | 24, 38, 32 | 110, 166, 143 | 17, 28, 24 | 66, 92, 96 | None | 3.3, 4.1, 2.1 |
| 660 | 17, 36, 19 | 85, 113, 109 | 11, 25, 13 | 50, 65, 64 | None | 10.4, 3.7, 4.2 |
| 50, with every host paused half the time, for 60 ms on average | 23, 39, 40 | 33, 48, 55 | 10, 28, 30 | 22, 42, 44 | 2.8, 1.95, 1.23 | 2.1, 1.53, 1.28 |

The new build rebuilt no circuit, and 81d37841 up to 409 in a run. After a surge from 100 to 700 Mbit/s for 10 s, 81d37841 never recovered. From 10 s after it, the new build's p99 was 2.35, 1.44 and 1.08 s, where it had been 0.84, 0.78 and 0.92.

These are the stairs, on seeds 7101 to 7103, with 81d37841 and the code of 7f6103a4 alternately. The host took 2 to 4% of the cores in the first three runs.

    lanternpost testnet run peak --relays 240 --median 40Mbit/s --users 16000 --clients 20 --inboxes 20 --authorities 1 --lanes 25 \
        --probe-rate 4000Mbit/s --probe-interval 24h --believe-founders --epoch 1m --turnover 10m \
        --load 0.26 --steady 10s --surge 0.7 --stairs 7 --duration 80s --drain 8s --seed N

| Offered, Gbit/s | In order, 81d37841 | Now | Whole, 81d37841 | Now | p99, 81d37841 | Now |
| --- | --- | --- | --- | --- | --- | --- |
| 1.7 | 1.78, 1.73, 1.84 | 1.59, 1.73, 1.80 | 1.40, 1.47, 1.56 | 1.37, 1.50, 1.54 | 0.80, 0.69, 0.71 | 0.82, 0.80, 0.75 |
| 2.4 | 1.17, 1.50, 2.36 | 1.82, 2.23, 2.29 | 1.14, 1.41, 2.19 | 1.60, 2.01, 2.20 | 1.92, 1.42, 0.87 | 1.38, 1.06, 0.88 |
| 3.0 | 0.30, 0.24, 1.59 | 1.76, 2.06, 2.41 | 0.21, 0.22, 1.23 | 1.37, 1.70, 2.20 | None, none, 1.22 | 2.05, 2.4, 1.66 |
| 3.7 | 0.24, 0.32, 0.39 | 1.53, 2.14, 2.31 | 0.12, 0.17, 0.44 | 1.11, 1.62, 1.94 | None, none, 43 | 7.7, 4.2, 2.3 |
| 5.1 | 0.27, 0.45, 0.64 | 1.51, 1.89, 1.66 | 0.14, 0.27, 0.37 | 1.07, 1.47, 1.25 | None | None, 7.8, 5.7 |
| 6.3 | 0.35, 0.36, 0.46 | 1.04, 1.63, 1.84 | 0.21, 0.18, 0.26 | 0.75, 1.12, 1.35 | None | None, 8.6, 12.8 |

81d37841 rebuilt 5,134 to 6,976 circuits, and the new build 1,456, 0 and 47. No circuit broke.

**The collapse is gone, and most goals are still missed.** At about 1.5 and 2 times its best, the stairs keep 92 to 97% and 69 to 85% in order, and two cores keep 73 to 100% and 61 to 76%. The goals were 85 and 70.
But chat's p99 there is mostly over the 1.5 and 2 s that were asked, and at three times it is mostly over 5 s. The load that is carried with a p99 under 1 s has not risen.
Whole attachments fall further, because hundreds of transfers share what is left, and few finish.

**Calm waits pay nothing.** On `peak` with seeds 7301 to 7303, the p99 was 1.14, 1.06 and 1.12 times that of the distance, and 81d37841's was 1.13, 1.13 and 1.19. The p99s themselves were 575, 844 and 636 ms against 567, 709 and 599, on paths that were longer in two runs. Relays took 21.6 to 23.6 s a GB, and 21.5 to 24.5 before. The referee was not run.
A relay that dies while it sheds is found up to 3 s later. The searching entry and exit now claim to be full in half of their policies, and gained no draw in 60 rounds.

## The limit between two trains

On about a quarter of its seeds, the exit in `TestASurgeAtAShortCPUIsAnsweredInTime` carried almost no bulk for many seconds. The test was at first loosened to a mean of six runs, which was wrong, and it is now as it was.

A late node cut its limit at once to what it had read in the last 60 ms. But its senders' trains are up to 450 ms apart, so that was often next to nothing. A trace showed the limit fall from 930 to 96 kB/s in 150 ms, and take over a second to climb back.
If the limit reached exactly zero, it never rose again, which 257d9d3b9 mends. **Now one late period can only take back the last raise.** A deeper cut takes a node that stays late.

These are the test's runs on seeds 101 to 130, or to 116 for the entry. None of them was used in tuning.

| Each row adds to the one above | Exit: Mbit/s | Runs that fail | Chat's p99, s | Entry: Mbit/s | Chat's p99, s |
| --- | --- | --- | --- | --- | --- |
| Before | 2.9 to 5.8 | 8 | 0.64 to 1.13 | 1.0 to 1.9 | 0.68 to 1.38 |
| The limit cannot stay at zero | 2.5 to 5.7 | 3 | 0.54 to 1.06 | 1.7 to 2.0 | 1.07 to 1.49 |
| One period only takes back a raise | 4.0 to 5.7 | 0 | 0.59 to 1.06 | 1.7 to 2.0 | 1.00 to 1.46 |

Chat is 1.0 Mbit/s of these, so the entry's shorter waits in the first row came from carrying no bulk at all.
With 70 users of attachments and 130 of chat, over eight seeds, the last row raised a short exit's mean from 3.7 to 4.6 Mbit/s and short entries' from 4.6 to 4.9. Chat's mean p99 went from 0.88 to 0.69 s and from 1.12 to 1.15 s.
**Its median at the entries rose from 286 to 348 ms,** since they are idle less often.

On real processes the last row alone made no difference beyond the noise. Two cores that were offered 330 Mbit/s delivered 96 to 187 in whole attachments, with a p99 of 1.55 to 2.2 s, on four seeds. Before it they delivered 78 to 208, with 1.5 to 2.0 s.
When the largest relay was left a twentieth of a core, two seeds had 74 and 66 Mbit/s against 67 and 65, and p99s of 1.2 and 1.8 s against 1.35 and 2.0.

**What failed,** on 4 to 20 of the seeds from 1 to 20:

| Option | What it did |
| --- | --- |
| Follow the mean of all that was read in 500 ms | The exit still fell to 2.6 Mbit/s, since the mean includes the time in which the node is idle. |
| Follow the mean of the late periods only | It carried at least 4.2, but chat's median beside many files rose by a third. |
| Also lengthen the limit's memory from 200 to 450 ms | It carried at least 4.7, but `TestANodeThatIsOfferedFarTooMuchKeepsItsGoodput` fell from 64 to 58 Mbit/s at worst. |
| Also end a squeeze up to four times as fast | It carried at least 4.6, but that test's median fell from 73 to 61. |

**A starved gateway stays slow.** One of two gateways with 600 users each was left a tenth of a core. Its uploads fell to their floor, and its packets still lay unread for up to 500 ms. The p99 of all users' chat was 3.2 and 4.9 s.
Its profile was flat, so we think that only cheaper messages would help.

## A large gateway

One `Client` served 8,000 users on three cores of a very busy guest, and its inbox was down for 45 s. About 4,500 messages then waited. Each row is one run, but the first is two.

| Each row adds to the one above | Left after about 65 s |
| --- | --- |
| Before | 4,527 and 4,680 |
| A large folder is listed for leftovers once a minute, and not for each user's save, which took half the CPU | 4,038 |
| Eight saves run at once, and goroutines that have stood long at the lock leave its timers to the reader | 952 |

Four gateways of 2,000 users then had none left after 50 s, so one large gateway was still slower.
We also let whoever held the lock run the others' short calls. No message at all was then answered, since more attempts began while reads and writes still queued.
That run's profile showed each goroutine firing the timers of all waiting links as it left the lock, which led to the last row.

What remained was that thousands of dials began at once, outlasted their patience in the line for the lock, and dialled again. Since 83e7e7fa only one dial stands in that line.
The gateway then had all its receipts 27 s after its inbox's return, where it took over 64 s. We have no alternating runs beside four small gateways.

## The roofline

Six full cores took 7.5 for each Gbit/s, in one profile on a busy guest. Ciphers and hashes were 9% of that and the kernel's copies 1.5%, so the roofline is about 0.8 cores, and we are ten times over it.
The rest is flat: the programs 40%, Go's runtime 16%, UDP 10%, page faults 7%, other work of the kernel 6%, the rig 5% and TCP 5%. We found no large saving, and did not spread a large exit's work further.
On the stairs the cores stay about 87% used, while the largest relays wait for one.

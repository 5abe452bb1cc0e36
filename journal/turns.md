# Turns at a short CPU

## The problem

[A full machine](full-machine.md) no longer collapsed, but it finished little. On the stairs it kept 68 to 80% of its best goodput at twice that load, and about 40% at three times.
The goals were 85 and 70%, with small messages' p99 under 2 and 3 s. [The design notes](../internal/transport/pace/DESIGN.md#turns) have the rules that we built.

## Where the CPU went

These are real processes on four cores of a busy AMD EPYC guest, before the change. The counters were added for these runs, and `perf` sampled the cores for 8 s of each column.

    lanternpost testnet run peak --relays 30 --median 40Mbit/s --users 2000 --clients 3 --inboxes 3 --authorities 1 --lanes 200 \
        --probe-rate 4000Mbit/s --probe-interval 24h --believe-founders --epoch 1m --turnover 10m --warm-up 4s \
        --load 0.36 --steady 10s --surge 0.96 --stairs 4 --duration 50s --drain 5s --seed 1

| | The best stair | The top stair |
| --- | --- | --- |
| Offered, Mbit/s | 469 | 1,113 |
| Delivered in order | 424 | 188 |
| In whole messages | 396 | 150 |
| Small messages a second | 3,400 | 7,500 |
| Cores: relays | 1.53 | 1.43 |
| Gateways | 0.84 | 0.87 |
| Inboxes | 0.91 | 1.10 |
| The rig, inside those three | 0.41 | 0.53 |
| Idle, or others' work | 0.31 | 0.07 |
| Frames a second: bulk | 36,800 | 13,600 |
| Chat | 7,700 | 12,500 |
| Acknowledgements alone | 2,200 | 3,000 |
| Repeats, end to end | 1 | 312 |
| Cells that were dropped or discarded | 0 | 0 |
| Packets that links sent again | 216 | 73 |
| Packets for each message to the kernel | 3.4 | 1.9 |
| Packets in a train | 10.8 | 5.7 |
| Transfers under way at the largest exit | 66 | 361 |
| How late the gateways read, ms | 20 | 77 to 88 |

The rig's part is the samples whose innermost frame of ours is the lab's. The two stairs between had 397 and 362 Mbit/s in order, and 296 and 258 in whole messages.

So there were two causes, and neither was a drop or a repeat.

1. **Chat took the CPU.** It is never shed, and it grows with the load. A fit over three stairs gave 310 µs for a small message and 66 µs for a cell of bulk, so chat had 2.3 of the 4 cores at the top.
   The profile is flat. Chat pays for each batch, with a cold link and a pass through the kernel at every hop, so only fewer batches help. The gateways were the latest nodes, ahead of the exits.
2. **A fifth to three tenths of what did arrive was of unfinished files.** Sharing also shortened the trains.

Counting frames by kind showed three faults as well.

- **A download under a small grant went as chat.** The exit read it in scraps, and each short one ended the run that marks a transfer. So did any pause of 2 s.
- **A gathered write was held back again.** Its last cell waited for more, and so cost its own packets, commit and receipt.
- **An exit acknowledged a third of the writes alone,** just before their receipts came.

## Options

| Option | What it did |
| --- | --- |
| Twelve uploads at a time at an exit, and no credit for the rest | It mended the replay's uploads. But downloads took no turns, a waiting upload looked dead, and one user could hold them. |
| Turns at exits only | On the stairs the gateways still spread their work. |
| Turns wherever a middle sheds or the machine is full | It gained nothing that we could show. It also lets a relay's word, or slow holders, keep others waiting. |
| **Turns at both ends, only while the node's own bulk is used up** | Kept. Holders that use nothing then hold nothing. |
| A ration that each short cell renews | Waiting downloads still moved 120 to 240 cells each, since their scraps passed for a conversation. Only an exchange counts now. |
| A fixed trickle for those in line | It is cheapest, but behind 100 long files a newcomer would wait for all of them. An eighth of the bulk bounds that. |
| A gap of 900 ms more than the queue, for 400 | It saved few frames, since acknowledgements then left alone. |

On 32 idle cores, eight such networks ran side by side with an early form of the turns, on four seeds. At 740 Mbit/s offered, whole messages went from 91 to 222 without turns, and from 132 to 258 with them.
At 1,200 chat alone filled the cores, and nothing helped: not a window of 128 cells, bearing 80 ms of lateness, an inbox's beat of 80 ms, or more threads for gateways and fewer for inboxes.
That led to the gateway's word and its longer gap.

## What it gains

These are the stairs on 32 AMD EPYC cores that ran nothing else, with counters added to the new build. Each cell has the goodput in Gbit/s, and small messages' p99 in seconds.

    lanternpost testnet run peak --relays 240 --median 40Mbit/s --users 16000 --clients 20 --inboxes 20 --authorities 1 --lanes 25 \
        --probe-rate 4000Mbit/s --probe-interval 24h --believe-founders --epoch 1m --turnover 10m \
        --load 0.26 --steady 10s --surge 0.8 --stairs 8 --duration 90s --drain 10s --seed N

| Offered | 67f89e29, seed 8102 | 09c222ab, seed 8102 | Seed 8101, with twice the turns and half the line's part |
| --- | --- | --- | --- |
| 2.3 | 2.21, 0.7 | 2.23, 0.7 | 2.06, 0.9 |
| 3.0 | 2.64, 1.2 | 2.38, 1.0 | 2.28, 1.4 |
| 3.6 | 2.75, 1.5 | 2.66, 1.3 | 2.43, 2.1 |
| 4.3 | 2.37, 1.9 | 2.48, 1.6 | 2.38, 2.5 |
| 5.0 | 1.90, 2.8 | 2.59, 1.8 | 2.32, 2.9 |
| 5.7 | 1.56, 3.4 | 2.61, 2.3 | 2.33, 2.7 |
| 6.2 | 1.46, 3.7 | 2.26, 2.4 | 2.18, 3.5 |
| 7.0 | 1.19, 4.1 | 1.75, 2.4 | 2.13, 3.1 |

The host took 8% of the cores in the last column. In two more runs on seed 8101 it took a quarter or more. Neither build then passed 0.85 Gbit/s, and both left small messages unanswered.
The new build has this release's other changes too. No circuit broke in any run, and none was rebuilt in the table's.

**The goals are only partly met.** The highest load that is nearly all carried is 2.3 Gbit/s. At about twice and three times that, the two runs keep 93 to 98% and 66 to 88% of their best, where 67f89e29 keeps 69 to 86% and 43%.
Their p99s are 1.6 to 2.9 s, and 2.4 to 3.1 s. The best goodput itself comes at 3.6, and the stairs end at twice that. Just past the knee, turns cost up to a tenth.

The last column led to today's numbers: a turn for each 100 cells a second, and a 32nd for a gateway's line. **Those were not run on 32 cores.** On two cores, side by side, their top stair had 113 and 215 Mbit/s, against 126 and 173.

The next runs have two builds side by side on two cores each of a busy guest, with 16 relays and 1,020 users, and about 520 Mbit/s offered. Compare only within a pair.

| Change | Goodput on two seeds, without | With | p99 without, s | With |
| --- | --- | --- | --- | --- |
| Turns, with all that follows from them | 43, 46 | 90, 99 | 2.8, 3.0 | 2.7, 2.6 |
| Of that, the gateway's longer gap | 74, 133 | 137, 142 | 1.8, 2.5 | 2.4, 2.2 |
| Of that, its word, which saves a third of the acknowledgements | 107, 142 | 104, 123 | 2.4, 2.3 | 2.5, 2.8 |
| A turn for each 200 cells a second, in place of 500 | 104, 221 | 109, 227 | 2.3, 1.5 | 2.4, 1.6 |

So the word gained nothing that we could show there. It stays because an exit must know why its credit has stopped.

**A starved gateway.** One of two with 600 users each was left a tenth of a core, and 160 Mbit/s were offered for 30 s. These are all users' figures in the last 15 s, on seeds 21 and 22.
Without turns the goodput was 84 and 84 Mbit/s, and chat's p99 10.0 and 2.9 s. With them they were 102 and 133, and 2.5 and 1.5 s. In the first 15 s the p99 was 3.4 and 2.8 s, where it had been 16.8 and 4.9.

In `TestAShortCPUFinishesWhatItStarts`, a CPU that carries 5.7 Mbit/s is offered over four times that.

| Whole files, Mbit/s | Before, on seed 1 | Now, on seeds 1 to 3 |
| --- | --- | --- |
| Uploads at an exit | 2.1 | 5.4 to 5.8 |
| Downloads at an exit | 8.8 | 6.7 to 7.4 |
| Uploads at a gateway | 1.7 | 6.0 to 6.4 |
| Downloads at a gateway | 0.4 | 5.4 to 5.7 |

## What it costs

- **Calm runs** on two cores had p99s of 392, 1,090 and 536 ms, against 348, 950 and 526 before, on other paths. Relays took 23.9, 22.6 and 25.9 s a GB, against 23.5, 24.9 and 25.4. Three pairs neither show nor rule out a cost, and Tor was not run.
- **A file that waits is slower.** Behind one user's 40 long files, a newcomer's 150 kB take 28 s at an exit, where equal shares would take about 5. At a gateway, which knows its users, they take 3 to 4 s.
- **An exit learns** that its client has more transfers than CPU, and could group that client's circuits by those spells. It is still told nothing of the entry.
- With `TwoExits`, a transfer that waits may move to its second exit, as any slow one does.

## What is left

- An entry or a middle that is short of CPU still spreads its work, since it sees no files.
- Nothing refuses chat, so where that alone fills a machine, turns have nothing to hand out.
- Chat behind an exit that many downloads overload had a p99 of 5 to 10 s in the replay, where it had 26. Such an exit seldom sets a limit for its bulk.
- A gateway that only chat overloads has no line, and is no quicker than before. In the replay its p99 is 1.7 s, and a starved entry's 1.2. One with a tiny socket still [holds up new streams](bugs/waits-under-overload.md).

## A calm network, with all of that day's changes

These are alternating runs of `lanternpost testnet run peak --duration 30s` on 32 idle cores, with seeds 8301 to 8303. The new build also has [the rules beside TCP](beside-tcp.md).

| | 67f89e29 | 4bec7819 |
| --- | --- | --- |
| Warm p99, ms | 608, 650, 669 | 606, 635, 658 |
| First messages' p99, of 150, ms | 874, 881, 1,010 | 886, 994, 1,100 |
| Attachments' median, ms | 1,040, 825, 920 | 1,040, 854, 943 |
| Their p99, s | 6.3, 5.8, 4.0 | 4.5, 6.9, 6.9 |
| Relays' CPU, s a GB | 20.4, 19.9, 21.2 | 19.9, 20.8, 20.4 |

Warm messages and the CPU are level. The slowest first messages were later on all three seeds, and the slowest attachments on two. We did not trace that.

## The stairs, with all of that day's changes

These are the stairs above on seeds 8301 to 8303, alternately. The host took much of the CPU on the first seed and some on the second, more from 67f89e29 both times, so only the third pair is fair.
Each cell has the goodput in Gbit/s, and small messages' p99 in seconds.

| Offered | 67f89e29 | 4bec7819 |
| --- | --- | --- |
| 3.7 | 0.43, 5.6; 1.72, 2.8; 2.49, 1.9 | 1.67, 2.5; 2.18, 2.1; 2.71, 1.3 |
| 5.0 | 0.32, 27; 1.15, 4.4; 1.52, 3.2 | 1.71, 4.0; 1.83, 2.9; 1.92, 2.9 |
| 5.6 | 0.37, 34; 0.79, 11; 1.17, 3.7 | 1.56, 4.0; 1.61, 3.4; 1.90, 2.4 |
| 7.0 | 0.43, never; 0.75, 7.0; 0.91, 7.4 | 1.38, 3.1; 1.79, 3.9; 1.56, 3.1 |

**The goals are missed.** The fair pair keeps 70% of its best goodput at twice that load, and 58% at 2.6 times, where 67f89e29 keeps 47 and 37%.

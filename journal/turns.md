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

# Packets that fill the path, and trains

## The problem

On real machines half of the CPU goes to each packet's trip through the kernel, and attachments are 70% of the packets.
The second release sent nothing over 1,280 bytes, and on sparse links its trains held 1.2 packets.
[bottlenecks.md](bottlenecks.md) had rejected larger packets, because a circuit's cell size would show its user's MTU to the middles and the exit.

## Three ways to fill 1,500 bytes

| option | packets for each cell on a wide path | on a narrow one | what it shows |
| --- | --- | --- | --- |
| A fourth frame size, where all of a circuit's links carry it | 1 | 1 | The user's MTU, to every relay |
| Keep the cells, and pack them across a link's packets | 0.83, and only in trains of six or more | 1 | Nothing |
| **Larger cells for all, which a narrow link cuts in two** | 1, with a fifth more in it | 1.2, so as many bytes a packet as before | Nothing |

Only the last was built (`4a925a3`). It also saves a fifth of the work for each cell, and the cost of pieces falls only on narrow links.
The same commit doubled trains to 32 packets and 4 ms, and let a relay gather them for 4 to 14 ms.

    lanternpost testnet run peak --relays 12 --median 20Mbit/s --users 800 --clients 1 --inboxes 1 --authorities 1 --lanes 500 \
        --probe-rate 1000Mbit/s --probe-interval 24h --epoch 1m --load 0.46 --duration 25s --seed 31

One run each, side by side, on two cores each of a shared 32-core AMD EPYC guest:

| | before | after |
| --- | --- | --- |
| relays' CPU, s per GB | 32.4 | 25.0 |
| datagrams a second for each Gbit/s | 484,000 | 432,000 |
| UDP messages handed to the kernel | 742,000 | 488,000 |
| warm p50 / p99, ms | 187 / 570 | 174 / 522 |

Both were short of CPU, which hides the price in delay. The emulator changed too: it now hands a train to the kernel whole, as a real host does.

## The price in delay

The replay has no CPU cost, so it shows the price alone. `stall`, 30 relays, 30 s, seeds 1 and 2. The later columns have all of this release's changes to circuits too.

| | `faa8cd6` | trains of 4 ms | of 2 ms |
| --- | --- | --- | --- |
| small messages' p50, ms | 225, 230 | 238, 250 | 234, 247 |
| their p99 | 612, 523 | 638, 550 | 634, 543 |
| relays' packets for each message | 47.3, 51.2 | 39.8, 42.9 | 39.9, 43.0 |

Shorter trains won back only about 5 ms, so they stayed at 4 ms. The rest was not traced. Larger cells take longer on a slow middle's line, which may be part of it.

## Reports that wait for a ride

Chat on a link's first 256 packets got its report within 15 ms, in case of loss. A sparse link never leaves those. `b9737b3` made it the first 8.
The same runs, with `-lanes 100`:

| | 256 | 0 |
| --- | --- | --- |
| relays' packets for each message | 46.1, 49.3 | 43.1, 46.6 |
| p99, ms | 650, 511 | 642, 519 |
| p99.9 | 806, 706 | 892, 728 |

## What failed

- **Probing the MTU at a link's first large cell.** The probe went ahead of a newcomer's first message. With 180 newcomers at once, the median wait of those
  who were there rose from 0.3 to 1.3 s. Probably the newcomers' data then came too late for their shared queue. A link now probes after six cuts.
- **Taking one lost large packet for a narrow path.** At a relay whose socket overflowed, a third of chat's cells were then cut in two, which added to the overflow. It now takes three.
- **Letting the tails of cut cells wait for company.** Once a probe found the path wide no more came, and a few stayed behind a whole transfer. A download of 10 MB took 14 to 21 s.
  No test had a link turn wide in mid-transfer. `23125cf` mended it, so the figures for attachments above, and those in [short-cpu.md](short-cpu.md), may be too low.
  After it, the p99 on `stall` was 584 and 539 ms, and its p50 244 and 252.
- **Counting a lost train as an outage.** Outages are excused, so trains never shortened on a path that drops their ends.

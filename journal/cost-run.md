# What the cost run spends

## The problem

The cost run (`bench/cost.sh`) took 0.81 of dadca897's cores. The goal was 0.7, and the aim a half.

We counted what half of that run does in a second, with 1,040 small messages and 134 Mbit/s. Its hosts handed the kernel 31,000 UDP messages, of which only 5,700 held bulk.
8,100 were lone reports, 10,100 short cells and 6,300 other chat. A forwarder took about 100 µs for each wake-up and 30 µs for each message, whose roofline is 6.
The hottest lines were first reads of a link, a key or a cell, at about 300 ns each. So the cost follows the count of lone packets, and the cold memory that each one meets.

## What each change gained

Each row is one pair of half-size runs on five cores of a shared guest, side by side unless it says otherwise. Two equal builds differ by 1 to 2% there.
A pair crowds those cores, so its naps are longer than a calm machine's. Figures in brackets are from the pair's profile.

| Change | Cores per Gbit/s, before and after | Gain |
| --- | --- | --- |
| An intake keeps its senders side by side | 14.9 to 14.4, with the next | (0.8%) |
| A batch fetches its links, keys and circuits together, a flat table finds links, and a link remembers its last circuit | | the rest, 2.5% |
| A forwarder's nap is idle to the runtime | 15.6 to 14.6, with the next | (2.5%) |
| The emulator holds datagrams end to end, and the rig allocates no bodies. **This helps only the rig.** | | the rest, 4% |
| Changing a socket's fragmenting is a raw system call | not paired | (about 1%) |
| No ping while the exit may hold its acknowledgement | 15.0 to 13.9, in turn, on a seed with long paths | 7%, and 13% of the kernel's messages |

**The runtime's monitor** took 5.7% of all CPU, by the kernel's own count for its thread. [An earlier try](relay-cpu.md#fourth-round-slow-forwarders-and-the-monitor) to rest it had gained nothing.
The likely reason is that each relay changed its socket's fragmenting about 20 times a second, by an ordinary call that woke the monitor. The socket now sits behind a poller of its own, so the process can be idle while datagrams gather.
An exit still holds its thread, since each TCP segment would end the nap.

**Needless pings** were the largest find, and no profile showed them. We found them by counting frames by their cause. An exit holds its acknowledgement for up to 220 ms, so that the receipt can carry it.
On a long path that made one message in nine late, and its client pinged all four legs, which took about 35 packets with the answers and reports. In the replay, at 70 ms a hop, relays now send 18 packets for a message, and sent 52.
The price is that a client with a round trip of over 144 ms asks its middles up to 220 ms later when a path has really died.

## What lost

| Option | Result |
| --- | --- |
| Profile-guided optimisation, from the cost run's own profiles | 13.6 to 13.5. It compiles every dependency again, which took 260 CPU seconds, and CI would pay that for each kind of build. |
| Huge pages for the program's code | 14.9 to 15.0. We had expected much, but this kernel maps it so anyway. |
| No report on an answer that the peer's timer covers ("Try answers that need no report on their link") | 1.6% fewer messages, and 12.1 to 12.3. Most such answers were soon followed by another packet. |
| Stopping an idle link's timer, fewer empty reads, looking at the machine less often, and fetching a gateway's circuits ahead | Together, 12.3 to 12.4. |
| Keeping a stream's last `State` | The profile did not change. Making a new one is 6% of a client host. |
| Fetching fresh cells ahead | It was never paired. It kept freed cells in a relay's pool, on which `TestNoRelayLearnsBothEnds` stumbled. |

## The result: 0.74, so the goal is missed

The two commits alternated on a quiet 32-core AMD EPYC guest, on seeds 9111 to 9113. The inbox's gain is from other work.

| | dadca897 | 80d6d58d |
| --- | --- | --- |
| Cores per Gbit/s | 18.1, 16.4, 16.5 | 11.7, 12.5, 12.2 |
| Relays; clients; inboxes, at the median | 8.7; 3.1; 4.9 | 6.7; 2.9; 2.6 |
| Warm p99 and that of distance, ms | 553/504, 571/508, 534/504 | 550/504, 544/494, 545/504 |
| The rig inside the hosts, in one half-size pair on a shared guest | 12.7% | 10.7% |

Without the rig the ratio is thus about 0.76. Three half-size runs in turn on the shared guest gave 0.86, 0.69 and 0.72.
There the new build's p99 was 1,710, 760 and 561 ms, against 537, 955 and 567. We did not trace the first.

## The most load: not shown

The goal is 1.6 times dadca897's load for two minutes. This network has a gigabit exit, and ran on 32 cores, once for each cell.

    lanternpost testnet run peak --relays 240 --median 40Mbit/s --users 16000 --clients 20 --inboxes 20 --authorities 1 --lanes 25 \
        --probe-rate 4000Mbit/s --probe-interval 24h --epoch 1m --turnover 10m --load 0.3 --duration 25s --drain 8s --seed 9201

| Run | dadca897 | This tree |
| --- | --- | --- |
| 25 s, before the changes above | At 1.44 Gbit/s the p99 was 3.1 s. | At 1.96 it was 0.97 s, with 99.97% of the bytes. At 2.6 goodput fell to 0.6. |
| 120 s, while the host withheld 10 to 16% of the CPUs | It collapsed at 1.18. | It collapsed at 1.96. |
| 120 s, while it withheld 15 to 31% | At 1.05 the run did not end in four minutes. | At 1.70 goodput was 0.65. |

On five cores with 36 relays, dadca897 carried 238 Mbit/s for two minutes, with a p99 of 0.73 s. This tree failed twice at 1.6 times that, and dadca897 at 298, but other programs took about 30% of the cores in those three.
So no valid pair exists, and the costs alone suggest about 1.35. The runs do show that a machine which is offered too much keeps only a quarter to a half of its goodput.

## What is left

- Lone reports are still a quarter of the kernel's messages. Longer waits would save perhaps half, but about one message in 150 meets a loss, and would then move the p99.
- The test of a path one second after a receipt is 380 frames a second, or about 8% of the messages with their reports. It is what finds [a dead exit that holds a reply](monitor.md).
- Waking is about a fifth of the whole. Only longer naps cut it, and chat pays for those.

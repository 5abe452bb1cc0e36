# Bundles between a testnet's machines

**Problem.** Packets between machines took half of their CPU, so the full size needed 505 machines. Eight-core machines with an MTU of 60,000 lost datagrams
of 1.4 kB from about 650 Mbit/s each, and carried 1,380 in datagrams of 8 kB. 40 Gbit/s on 193 machines needs about 1,000 each way.

## Options

Only the chosen side of each was built, except where numbers are given.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| How hosts reach the switch | Each datagram goes through the kernel, with a label of 16 bytes. | Shared memory would spare the hosts the system calls that a run is meant to count. |
| Who holds a datagram until it is due | The receiver's emulator, as before. | A switch that held it would need one more copy, and a timer. |
| What carries a bundle | UDP. Each counts the datagrams before it, so the loss is exact. | TCP adds acknowledgements, and one loss stalls all links between two machines. |
| When it leaves | 4.5 ms before its most urgent datagram is due: 5.7 datagrams a bundle in the benchmark, and 6.6 with 3 ms. | A fixed time must fit the shortest delay, 8 ms, which gives about 3. |
| Clocks | The least difference between a bundle's two stamps bounds the offset, so nothing is early. | The machines' own clocks differ by tens of milliseconds. |
| Trains | A host's own trains cross whole, and no others are made. | Joining a host's datagrams on the way out would save much of the dearest call, and flatter the relays. |

## The roofline

A datagram must be received once and sent once by a switch, which `BenchmarkKernel` puts at 3.5 to 4.0 µs on this virtual machine. At 1.2 Gbit/s in datagrams of 1,000 bytes, that is 150,000 a second and **0.55 cores**.
The bundles' own sends and receives add about 0.2. Each byte is copied four times by the kernel and once by the switch, and a call moves up to 32 messages in or 256 out.
`BenchmarkSwitch` has no trains, and bundles as small as among 200 machines. The computer was busy with other work.

| Cores at | 0 | 600 Mbit/s | 1,200 Mbit/s |
| --- | --- | --- | --- |
| Three threads that sleep 0.75 ms, with the runtime's system calls (one run) | 0.29 | 0.86 | 1.29 |
| With raw calls, which let the runtime's monitor sleep, and a round every 1 ms | 0.07 to 0.11 | 0.57 to 0.67 | 1.03 to 1.12 |
| A round every 1.5 ms, on one thread unless it falls behind | 0.02 to 0.03 | 0.54 to 0.61 | 0.88 to 1.12 |

So at 1.2 Gbit/s of single datagrams it takes **about one core, where the aim was well under one**. Over nine tenths of that is in the kernel. Real traffic has trains:
[on the machines](bundles-on-machines.md), the second version took 0.5 to 0.6 cores for 700 to 1,000 Mbit/s.
A connected socket would lower the floor by a tenth, and forbidding fragments by 3%. The first needs a socket and a call for each host, and neither was kept.
At the top rate, the p99 of lateness was 0 or 1 ms with the priority that `part` gives a switch, and up to 105 ms without it.

## The same waits

`bench/bundles.sh` plays 30 relays and 44 Mbit/s on three machines in namespaces, which share four cores. Paths differ from run to run, so the first row is the mean wait less the mean floor of the paths used.

| Seeds 1, 2 and 3 | Plain | Bundles |
| --- | --- | --- |
| With three threads, twice: ms over the floor | 28, 44, 36; 29, 32, 28 | **63**, 37, 33; **42**, 32, 33 |
| Seed 1, three times more | 18, 28, 31 | 25, 27, **125** |
| With one thread | 25, 29, 29 | 25, **42**, 31 |
| Datagrams written, a second | 18,100 to 18,600 | 17,400 to 18,300 |
| Packets between machines, a second | 7,500 to 8,500 | 2,100 to 2,600 |

The bold runs are the only ones whose cores were over 56% busy: 66, 57, 91 and 60%, in part with other work. The switches add about six to nine points, and
[busy relays nap longer](bundles-on-machines.md#the-result). So the waits are the same only while the CPU has room. The median attachment took about 6% longer with bundles, and no switch lost a datagram.

Two runs with bundles each left one attachment unanswered, and no plain run did. The drain was then 6 s, while the slowest attachments took up to 14 s either way, so the script now allows 15.

## What failed

- **A better offset swapped datagrams.** When a quicker bundle lowered the offset, its datagrams overtook the last of the one before. A margin of 0.4 ms did not stop that. Times now pass through a function that never falls.
- **Trains to two peers could join**, since both go to the switch's address. They now take turns to name their source address, which keeps them apart in the kernel.
- **A train can be longer than a bundle.** A link sends at most 32 datagrams together, but a busy node joins two such writes. Only the machines showed it.

## TCP

Exits' TCP to the inboxes is a quarter of the bytes, and goes as before. We estimated it at 12,000 packets a second for a machine, against 22,000 bundles. It was 20,000 to 47,000, against 10,000.
Joining its writes would make them early or late. Bundling it needs a switch that carries streams, which is the next thing to build if packets still set the limit.

## The rest of the full size

| | Before | Now |
| --- | --- | --- |
| The relays' lines on one machine, which a drill fills at once | 1.0 to 3.3 Gbit/s | 1.74 to 1.82, with the estimated work within 2% |
| The largest record, from made-up journals of 125 million messages; 335 kB fit | 531 kB | 289 kB or less |

Records shrank by rounding the waits of steps and phases by up to 2.5% (175 kB), and by saving regular streams in columns (the rest).
`plan` takes 0.1 s, a `part` starts its 31 relays in 1.2 s, a client host's journal folds in 3 s, and `merge` takes 22 s. An idle machine needs 0.5 GB and under 50 ports.
In the overloaded rehearsal a client host reached 1.3 GB and an inbox 0.9, so a machine needs about 10 GB.

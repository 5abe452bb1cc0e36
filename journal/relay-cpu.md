# A relay's CPU

## The problem

The first relay used 67 CPU seconds per GB on the referee, against Tor's 46 on the same busy machine.
A profile showed cryptography at a tenth. Most of the rest was waking up: a typical relay sees 2,000
packets a second, one at a time, and pays for two polls, two reads and cold caches on each.

## First round: one thread and a fixed nap

Commit `e471599` has the naps behind a switch. The scenario is `peak`, seed 2, 30 s, on a quiet 32-core machine,
one run a row. Paths are drawn anew in each run, which alone moves p50 and p99 by 10 to 30 ms.

| option | CPU s per GB | median wait over distance (ms) |
| --- | --- | --- |
| Go's default threads (busy machine, seed 1) | 67 | |
| one thread (busy machine, seed 1) | 55 | |
| one thread (six runs) | 42 to 50 | 14 to 16 |
| and a 1 ms nap while packets come fast | 32 | 19 |
| and a 2 ms nap | 26 | 25 |
| Tor `-nodelay` | 39 | |

We took one thread for each 400 Mbit/s, and the 1 ms nap. The nap is a raw `nanosleep`, because the runtime's sleep
wakes for every packet that its poller sees.

A reader that only naps and reads is never idle, so the runtime polls other sockets only every 10 ms. The first remedy,
for exits alone, was to nap every second time; it failed once the second read found packets too. So with each nap the reader
waits for a descriptor that is already readable, which makes the runtime poll. A stand-alone echo server on one thread, on a
busy machine, gave these medians for a TCP echo, one 3 s run each:

| UDP packets a second | always napping | every second time | polling first |
| --- | --- | --- | --- |
| 3,000 | 17 ms | 0.9 ms | 0.3 ms |
| 20,000 | 17 ms | 17 ms | 0.3 ms |
| 35,000 | 17 ms | 17 ms | 1.0 ms |

Not built: a second socket for bulk, steered by a class bit, would let only bulk wait. It would
reorder each link's packets, and show the class to anyone on the wire.

## Second round: the runtime's own wake-ups

With 1,280-byte packets, relays cost as much as Tor again. We expected system calls to be the cause, and offload the cure.
`perf` showed something that `pprof` cannot: 22% of the time went to the runtime's monitor thread. Every timer wakes it, and so
does every ordinary system call, after which it polls each 20 µs until the process is idle. Our own nap made such a
call, and then kept the process from being idle for a millisecond. Commit `a424d54` changed five things together:

- The loop and an exit's TCP make only raw system calls, and the loop's deadline is a `timerfd`. The monitor fell to 2%.
- A nap lasts as long as 32 packets (later 12) take to come, from 1 to 3 ms. A fast relay, which most messages cross, delays them least.
- While the loop naps, other goroutines leave sending to it, so circuits share packets and system calls.
- An exit sets a destination's window once in three segments, not for each small message.
- Trains go to and from the kernel as one message.

The referee, seed 2, 15 s, on a quiet 32-core AMD EPYC guest, with only that commit added to `9f68553`. One run a cell; waits are in ms.

| option | `peak`: CPU s per GB | p50 / p99 | `chat`: CPU s per GB | p50 / p99 |
| --- | --- | --- | --- | --- |
| before | 40.0 | 245 / 536 | 57.5 | 261 / 579 |
| naps of up to 2 ms | 22.2 | 243 / 522 | | |
| up to 3 ms | 19.7 | 253 / 505 | 30.7 | 277 / 622 |
| up to 4 ms, for 64 packets, and begun more readily | 20.8 | 256 / 545 | | |
| Tor `-nodelay` | 39.5 | 288 / 721 | 64.9 | 261 / 1,014 |

Past 3 ms nothing was gained.

### What naps cost in delay

The referee does not know each message's path, so the testnet measured this: seed 2, 12 to 15 s, the same kind of machine. Distance is about 500 ms at p99, and
the aim is to stay within a tenth of it. The testnet overstates both sides, since its emulator runs in the relay's process and its timers are late during a nap.

| naps | `peak`: CPU s per GB | warm p99 / distance | `chat`: CPU s per GB | warm p99 / distance |
| --- | --- | --- | --- | --- |
| none | 54, 58 | 527/494, 533/504 | 88, 89 | 580/504, 3,860/494 |
| 1 ms | 38, 44 | 535/504, 524/504 | 56, 61 | 571/504, 527/494 |
| 32 packets, up to 3 ms | 28, 31 | 544/494, 554/558 | 44, 46 | 546/494, 548/494 |
| 12 packets, up to 3 ms, and none in clients (`be7f440`) | 28, 28, 28 | 547/456, 537/494, 556/504 | 45, 48, 52 | 537/494, 554/504, 561/504 |
| the same, on a second machine | 35, 28, 31 | 535/484, 547/504, 519/494 | 54, 51, 49 | 541/504, 533/494, 542/504 |
| the same with `longestNap` at 2 ms, alternating with those | 33, 37, 36 | 532/504, 550/504, 543/480 | 51, 56, 60 | 526/494, 536/480, 547/494 |

We kept `be7f440`. Its warm p99 is 5 to 20% over distance, with a median of 9%, and four runs of twelve are over a tenth. A limit of 2 ms
cost more CPU and gained nothing that these runs could show: three of six were over.

### Against Tor

The referee, seeds 911 to 913, 12 s each, alternately on one quiet machine. Two of Tor's `chat` runs were invalid.

| CPU s per GB | `peak` | `chat` |
| --- | --- | --- |
| Tor `-nodelay` | 42.5, 39.9, 41.7 | 67.5, 71.5, 67.1 |
| released (`8b727a2`) | 34.1, 31.5, 31.0 | 46.1, 45.0, 44.5 |
| `be7f440` | 23.3, 23.5, 21.7 | 32.8, 34.0, 35.9 |
| its share of Tor's, where the aims were 0.5 and 0.4 | 0.52 to 0.59 | 0.48 to 0.54 |

The longer naps reached 0.50 and 0.47 in one run each, and we gave that up for delay. What remains is flat: system calls are under half, and most of the rest is cache misses.


A gateway naps too, which took the referee's client hosts from 68 to 23 CPU seconds on `chat`. One user's client does not:
`send` of 30 MB between namespaces took 1.66 s with naps and 1.15 s without, for the same CPU, in three runs each.

## Third round: threads

On 750 relays a gigabit of payload took 15 cores, where the aim is 10: 7.5 in relays, 2.6 in clients and 4.9 in inboxes. The one relay of a small
testnet that had several threads spent a quarter of its time on waking them. Each nap also ended with a poll of the process's other sockets, which only an exit, or an entry
with tunnels, has any hurry for. `55c35fe` changed both. A process keeps one thread until its reader is busy for 80% of 20 ms, and returns to one after 200 ms under 40%.
That goes by the clock and not by CPU time, so that a relay on a crowded machine gets its threads too.

We had rejected this after the second round, for a gain of 7 to 25%. But the fastest relays carry most of the bytes, and the same switch serves
[inboxes](inbox-store.md#what-a-lightly-loaded-inbox-costs) and the testnet's client hosts, where a second thread had cost 6.3 cores per Gbit/s against 3.5.

The table has two of that run's machines' worth, with the three builds side by side on a quiet 32-core guest, on seeds 31 and 32. The emulator, whose CPU counts too, also became cheaper (`4ef09be`).

    lanternpost testnet run peak --relays 24 --median 20Mbit/s --users 1600 --clients 2 --inboxes 2 --authorities 1 \
        --probe-rate 1000Mbit/s --probe-interval 24h --epoch 1m --load 0.46 --duration 30s --drain 4s --seed 31

| cores per Gbit/s | relays | clients | inboxes | all | warm p99 / distance, ms |
| --- | --- | --- | --- | --- | --- |
| before (`b782d0a`) | 11.1, 11.7 | 3.8, 3.9 | 9.5, 9.1 | 24.4, 24.7 | 511/504, 538/504 |
| after (`15b3ca3`) | 9.7, 9.9 | 3.9, 3.8 | 7.6, 6.8 | 21.1, 20.4 | 517/490, 534/504 |
| and built with `-pgo`, from the 750 relays' profiles | 9.5, 9.5 | 3.7, 3.6 | 7.5, 6.7 | 20.7, 19.8 | 516/490, 533/504 |

The same savings would bring the 15 cores to about 13, so the aim is missed. No delay was added.

The referee has no emulator in the relays, and they gain little there: 2 to 8% beside the old build, in four runs in which the rig fell behind. At `3b82855`, `peak` at loads 0.8, 0.8 and 0.9
(seeds 311, 313 and 312) took 23.1, 21.9 and 21.1 s per GB against Tor's 38.8, 39.2 and 39.3. That is 0.54 to 0.60, so the aim of 0.5 is missed too.

**What lost.** A fifth of a relay's samples fall on first loads of a link, a key or a map, so we expected much from hiding those misses.

| option | result |
| --- | --- |
| Prefetch the links, keys and flights of a whole batch (`559efd0`) | 0 to 3% on the testnet and the referee, in six pairs of runs. |
| Profile-guided optimisation | 1 to 4%, for a second build of every dependency. |
| Huge pages for the heap | 2% or less, in one run. |

**What remains is the cost of waking.** A relay of any speed wakes about 400 times a second. In a guest, each sleep gives the core back to the host, and code, caches and
branch predictions are cold afterwards: even the first `time.Now` takes 1% of a relay. The same network costs more on an idle guest than on a busy one. Only longer naps would
change that, and they are paid for in delay.

## Fourth round: slow forwarders, and the monitor

Relays took 0.52 to 0.54 of Tor's CPU, and the aim was 0.45. The 42 slowest of the referee's 60 took half of the CPU for a fifth of the bytes, since nearly all woke 330 times a second.
They are mostly middles, which the streams that set the p99 avoid. A profile also gave 12% to the runtime's monitor, which woke 130 times a second in each.

We expected the monitor to be the free gain. It sleeps for good once it sees the process idle, so the reader *rested* from naps for 11 ms each second. Its wake-ups fell from 5,900 to 2,500 a second in all,
and the CPU did not fall. We did not find why. The extra wake-ups of a rest may cost as much.

These ran two at a time on 32 quiet cores: the referee's `peak` for 10 s, on seeds 81 to 83. All but the first row have the rest.

| Longest nap, ms: forwarders, exits | CPU s per GB | Small p50, ms | Small p99, ms | Attachments' median, ms |
| --- | --- | --- | --- | --- |
| 3, 3 | 23.7, 22.9, 24.6 | 253, 435, 267 | 571, 730, 669 | 1,067, 1,468, 1,080 |
| 3, 3, with the rest | 23.7, 22.7, 25.0 | 253, 428, 286 | 557, 701, 679 | 1,042, 1,479, 1,128 |
| 6, 3 | 20.4, 20.8, 18.7 | 255, 452, 286 | 561, 801, 671 | 1,071, 1,482, 1,110 |
| 6, 3, begun at half the packets | 20.4, 19.9, 19.7 | 249, 457, 282 | 632, 787, 685 | 1,080, 1,445, 1,208 |
| 6, 5 | 19.3, 19.8, 18.7 | 263, 455, 274 | 595, 705, 676 | 1,017, 1,584, 1,126 |
| 10, 3 | 18.6, 19.1, 17.3 | 261, 452, 286 | 563, 704, 701 | 1,137, 1,544, 1,188 |

We took 8 ms for forwarders, without the rest. That saves about a fifth, and costs about 10 ms at the median. The p99's change is within these runs' noise.
The machine's load is now read by a raw call, so nothing wakes a sleeping monitor, and a forwarder polls its other sockets itself every 50 ms.

The testnet's emulator held each outgoing datagram on a timer, which a nap makes late. On one machine it now labels datagrams as it does for a switch, and its TCP line reuses its buffers.
That is a gain of the rig, and of no use to a relay. In one pair of runs side by side, the network took 16.0 cores per Gbit/s in place of 16.4, and the warm p99 was 549 ms in place of 563.

## A lone message with no distance

`BenchmarkWaysIn/up/stream/message` took 32 ms, where 81d37841 took 22. We suspected a timer in the rewritten `Stream`, but a trace showed the message waiting for one nap after another.
Since `7cc3296c`, a forwarder's nap holds its thread, [which is cheaper](thrift.md#what-each-change-gains). The benchmark's ten relays share one process, so a napping relay also keeps the others waiting.
Each figure is the median of 15 runs, on two cores of a busy machine.

| Build | ms |
| --- | --- |
| 81d37841 | 20, 20, 20 |
| This release | 34, 35, 32 |
| With naps of 4 ms or more idle again | 20, 20, 21 |
| Unchanged, with `GOMAXPROCS=24` | 25, 24, 21 |
| Without copies of the first flight | 30, 36, 35 |

That cost falls only on networks in one process, such as `lanterntest`'s, so the nap stays. With a process for each relay, both kinds of nap gave 32 ms, and both gave 24 with a client of 81d37841.
Those 8 ms have another cause: [copies of the first flight](waking-phone.md#choices-and-prices). Without naps, that message takes 7 to 9 ms.

Two close wake-ups start a nap, so one new circuit is enough on an idle relay. To demand a longer run of them might spare a lone message its naps. We have not tried that, or measured its price in CPU.

## Offload

The referee's devices have no offload, so there the kernel cuts a train up itself, and only the route lookups are saved. A real train can stay
one message as far as the virtual machine's host, and a policer there may drop every one. `bench/networks/offload.sh` uploads 10 MB
at 20 Mbit/s through such a path:

| trains go as one message | seconds |
| --- | --- |
| never | 3.5, 3.6 |
| always, and each loss shortens them | 31, 36 |
| on credit, which arrivals earn and a loss takes away (`2c8f7fa`) | 3.6, 4.6, 5.3 |

Shortening failed because trains grow again, and each lost one cut the link's rate.

## Many sparse links

On 4,000 links every cell was acknowledged alone, so it cost two packets each way, and one core did
everything. `bench/forward` gave 257 Mbit/s on two cores of a busy machine. Letting bulk that is within
its grant wait 120 ms for its acknowledgement, and sending from a second goroutine, gave 678.
With deadlines kept inside the timer heap, and on a quiet machine, it forwarded the whole 1 Gbit/s.

At a tenth to two fifths of a gigabit, a second thread costs 7 to 25% more CPU than one.

## An exit's small messages

A gigabit of 600-byte messages leaves two cores 9.6 µs for each. `bench/forward --exit` takes about 40, with 10,000 circuits on 4,000 links.
Nearly half is the kernel's: a TCP write, two reads, and a datagram or more each way, which on loopback includes the neighbours' side. The rest is spread
thinly over cache misses, since each message finds its link, circuit, keys and socket cold. Three runs of each, offered 250 Mbit/s:

| an upload is written by | Mbit/s carried | µs a message |
| --- | --- | --- |
| a goroutine (kept) | 164, 164, 180 | 39 to 44 |
| the loop itself (`77f66c0`) | 154, 162, 169 | 40 to 43 |

After the third round, one run carried 200 Mbit/s at 35 µs. The kernel's part alone, about 16 µs, is over the budget.
Only several messages in each system call would do much better, and a circuit's messages come 50 ms apart.

## Handshakes

They still run under the node's lock. Each takes about 100 µs, far less than a nap, and their rate is capped, so most relays, which have one thread,
would gain nothing from moving them. Under 20 Mbit/s of junk Hellos a real entry process served 40 new users of 40, the slowest in 17 ms, and
an old user's slowest echo took 7 ms.

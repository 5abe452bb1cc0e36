# The whole size

The aim is a warm p99 under 1 s with 6,000 relays, 400,000 circuits and 40 Gbit/s. Each cluster's question below was written before it started.

## The rehearsal's questions

A full run costs about 400 core-hours, so a rehearsal on 20 eight-core machines, and seven for the authorities, asks three things that one machine cannot answer.

1. Do machines that each have a 240th of the full size carry it through a drill, an outage and stairs? [The last rehearsal](bundles-on-machines.md) had no faults, and the transport has changed since.
2. Can a test of a few seconds pick out the slow machines? A message has four ends, so one overloaded machine in 200 touches 2% of them, and that alone would decide the p99.
3. Do seven authorities found a network of 6,000 relay processes, how long does that take, and what do its epochs cost? This computer lacks the memory for so many processes.

Every figure on this page is from a single run. The machines are AMD EPYC guests on shared hosts, and their network is a tunnel that runs on their own cores.

1. **Nearly.** At 3,465 Mbit/s the warm p99 was 0.88 s, but 1.16 s in the 10 s with the drill. Users with intact ends had 0.88 s in the outage. By our mistake the authorities shared three machines, and four small ones carried load.
   The first stair failed, with a p99 of 2.05 s. Over half of its slow messages crossed the one gigabit exit, whose machine's tunnel dropped packets from about 60,000 a second.
2. **Roughly.** We had six pairs of processes pass a byte back and forth for 2 s, on all machines at once. The four large machines from which the most time was stolen then included the three with the most in the run.
3. **They did not found it in 300 s,** with 270 relays on each machine. Much of that was a fault: each authority began drilling while relays were still arriving, and its calls waited behind their greetings.
   Two failed drills begin a climb of about 30. So no founding drill is now held before `founding_relays` have arrived. `--believe-founders` skips those drills, for runs that cannot afford them.

## The second rehearsal's questions

It has 21 such machines. What do large TCP segments save, on the same machines? Does a gigabit exit keep up on a machine of its own? And what do the epochs of 6,000 relays cost, once a founding on their word has got them started?

| At 3,467, 4,002 and 4,721 Mbit/s offered | Segments of 1,208 bytes | Of the whole MTU |
| --- | --- | --- |
| Warm p99, s | 0.71, 0.76, 1.02 | 0.72, 0.74, 0.75 |
| Packets that the busiest machine sent, a second | 51,000 | 22,000 |
| Attachments' p90, s; never answered | 2.4; 17 | **4.5; 337** |

An exit sizes its receive windows for small segments, so we took the stalled attachments for downloads. With segments of 4.9 kB, one local pair of runs had no stall, and `--large-segments` gives those.
The founding took one drill. 6,000 believed relays had a consensus in 13 s, an authority took 410 MB, and an almost idle relay a hundredth of a core.

## The first full run's question

Does the whole size hold what the slice held? Only it has 6,000 relays' sparse links, 250 peers for each switch, and 2,000 cores that share their hosts with each other.
It takes 249 machines and not 193, since the slice had little to spare at that ratio on busy hosts.

**It carried the bytes, and missed the p99.** This was commit 2452b31f, with each part started at `+58s`:

```sh
lanternpost testnet plan peak --machines 249x8,7x4 --bundles --large-segments --alone 1400Mbit/s --authorities 7 --relays 6000 --median 20Mbit/s --users 400000 --clients 472 --inboxes 472 --probe-rate 1000Mbit/s --epoch 45s --probe-interval 225s --turnover 10m --warm-up 40s --load 0.475 --ramp 15s --steady 205s --join 25 --join-at 10s --outage 20s --outage-at 206s --outage-cuts 0.051 --surge 0.3 --stairs 5 --surge-at 256s --duration 331s --drain 30s --seed 47101 --out full/
```

Six drills founded the network in 64 s, and 836,000 circuits were open at once. Nothing was lost, repeated or reordered among 107 million messages, no circuit broke, and each of ten epochs had one consensus.
30,150 small messages were unanswered 30 s after the last stair. The run cost 409 core-hours, a quarter of them for starting the machines.

| | Steady, 190 s | Outage | Next 10 s | Next 20 s | Stairs |
| --- | --- | --- | --- | --- | --- |
| Offered, Gbit/s | 41.4 | 41.2 | 41.4 | 41.4 | 46, 52, 57, 62, 68 |
| Goodput | 40.3 | **24.3** | 40.2 | 45.5 | 41, 41, 38, 34, 33 |
| Warm p99 with intact ends, s | **1.4** | **9.7** | **32** | **34** | 19, 7.6, 3.4, 4.4, 4.9 |

The steady median was 475 ms, where the slice's was 320, and 99.45% of the attachments' bytes arrived. We found three causes, of which no slice could have shown the first two.

- **Drawing spare entries was quadratic.** It compared each entry with a list of all that were unfit, which took 55 ms among 2,000 entries, under the client's lock, whenever a user's entry fell silent.
  A client host has 850 users. In the outage 42 of them lost their entry, so every host stood still for seconds, and one that was itself cut off for 45 s. The records show just those stalls.
  A replay of 6,000 relays on one core showed the cause at once, and we should have profiled one first. The draw now takes 1 ms.
- **The machines' network was late:** by 11 ms a trip on average, and 138 at the p99. A message makes eight trips. Four of the slowest hosts were exits of 500 to 700 Mbit/s, whose machines sent over 25,000 packets a second.
- **A few machines were slow, and others idle.** Five lost over a quarter of their time to their hosts, and the users on one had a p99 of 7.9 s, where the median machine's had 1.05. `--alone` had also given a machine to each exit that joined late.

## The tunnels' question

In that run the switches were 140 ms late at the p99, where the slice's were 6. Is that the number of peers, and would fewer, larger packets cure it? Two eight-core machines exchange one machine's traffic with 240 one-core machines that only echo it.

| Packets a second, each way | The busier tunnel process, % of a core | Round trip's p99, ms |
| --- | --- | --- |
| 23,000 with 100 MB as in the run, to 20 peers | 66, 74 | 14, 18 |
| The same to 240 peers, twice | 66 to 80 | 17 to 46 |
| 13,000 with 100 MB | 60, 78 | 16, 45 |
| **9,000 with 100 MB** | 43, 58 | 8, 18 |
| 9,000 with 135 MB | 55, 62 | 9, 16 |
| 17,000 with 100 MB: half the bundles, and TCP as before | 72, 73 | 18, 14 |
| 21,000 with 172 MB: bundles forwarded through a grid, to 30 peers | 83, 92 | 39, 22 |

So the number of peers matters less than we guessed, and an otherwise idle machine is not 138 ms late. But the run's traffic brings a tunnel to where its queue begins to grow, and only about 9,000 packets leave room.

`--bundle-tcp` aims at that. Each switch makes a network interface, and carries the IP packets between exits and inboxes in its bundles, so both still speak TCP through their kernels.
A packet takes a fixed 25 ms, which the emulator leaves out of its own delay, since an exit takes a varying round trip for a queue. A bundle also gathers for at least 12 ms.
Both only ever make a short path longer. Placing each region on machines of its own would save no bundles, by calculation, because nearly all are sent for one datagram within a region.

## The third rehearsal's question

Does bundled TCP work on the real machines, what does it save, and are large segments still worth having? Ten loaded machines are enough to say.

| At 1,776, 2,147, 2,532 and 2,906 Mbit/s offered, which is 41 to 67 Gbit/s at the full size | Segments of 1,208 bytes | Of 4.9 kB |
| --- | --- | --- |
| Warm p99, s | 0.71, 0.70, 0.80, 1.04 | 0.70, 0.69, 0.74, 0.75 |
| Cores for each Gbit/s: hosts; switches; all | 13.8; 4.1; 24.7 | 13.0; 3.2; 22.3 |
| Packets that the busiest machine sent, a second | 9,500 | 9,700 |

One machine's tunnel took 0.6 cores, where one had taken 1.1 in the first rehearsal. All cores fell from 31 for each Gbit/s, but the product had grown cheaper too.

## The second full run's question

Were those three causes all? It has the linear draw and bundled TCP, and hosts are placed by the test of 4 s that picks out slow machines. It takes 226 large machines, where 237 had work in the first.

**They were enough for the steady load.** Commit cd1baa1a carried 40.7 Gbit/s with a warm p99 of 0.85 s, and [the past runs](past-runs.md#in-detail-the-full-size) have the rest. The run cost 403 core-hours.
The two runs differ in all three remedies and in the product's CPU, so they do not say what each gained by itself. These measures belong mainly to one each:

| | First run | Second |
| --- | --- | --- |
| Senders' lateness, p99 in ms (the draw) | 663 | 18 |
| Goodput in the outage's worst 5 s, Gbit/s (the draw) | 9 | 34 |
| Switches' lateness, p99 in ms (bundled TCP) | 154 | 35 |
| Hosts' cores for each Gbit/s (the draw, and cheaper relays) | 16.9 | 13.6 |
| Machines over 80% busy (all, with the placement) | 6 | 1 |

- **The test of 4 s found the worst machine, but we gave it too much.** It scored 61% of a good one, and then lost 55% of its time. Its client host shed nearly all bulk, and ever more of its streams stopped for good. A machine that scores so low should get nothing. `bench/machine-speed.py` is a tidied copy of that test.
  Another was sound until second 175, and then as bad, which no test beforehand can find.
- **The return from the outage is still worse than the outage,** as it was [at the first full size](scale.md#what-broke). About two fifths of the slow messages then touched those two machines.
- **The slice still flatters.** It carried its part of 67 Gbit/s with a p99 of 0.75 s, where the whole had 1.08 s at 47.
- We missed the aim of 200 machines and 270 core-hours. Starting the machines takes three minutes, which we had not counted.

# Does one machine carry its part of the full size?

## The question

This was written before the cluster started. On one machine, [bundles](bundles.md) give the same waits as the plain emulator with 3.5 times fewer packets between parts.
But there a packet between parts costs almost nothing, whereas on the machines of the full run it goes through a tunnel that takes their CPU.
So only those machines can show whether one with eight cores carries a 193rd of 40 Gbit/s, what its switch costs, and how late it is.

The smallest cluster that shows it has seven machines that are loaded as in the full run, and one for the authorities. Both emulators run on it, one after the other.

## The result

At first it did not. There was one run of each at `0d084e93`, bundles first. Rates are scaled to the full size.

| | Plain | Bundles |
| --- | --- | --- |
| Warm p99 at 27, 41, 55 and 68 Gbit/s offered, s | 0.65, 1.66, 7.4, never | 0.74, 1.64, 2.0, 4.75 |
| Goodput there, Gbit/s | 24, 35, 22, 17 | 24, 33, 33, 25 |
| Drills in the founding | 9 or more | 2 |
| At 27: warm p50, ms; the median machine's CPU | 300; 52% | 350; 64% |
| Packets that a machine sent to others, a second | 89,000 to 110,000 | 28,000 to 57,000, of which 10,000 were bundles |
| Cores of a loaded machine: hosts; switch; the rest | 3.1 to 3.6; 0; 1.7 to 2.4 | 3.0 to 3.6; 0.5 to 0.6; 1.7 to 2.9 |
| The same on the authorities' machine, which is nearly idle | 0.56; 0; 0.46 | 0.61; 0.17; **1.65** |

**Waking up is the likely cost.** The last row shows 1.2 more cores that no process used and no packet explains. A switch's three threads slept 3,000 times a second, and the time that a
waking virtual CPU waits for its host counts as busy. That switch was also among the latest: up to 59% of its few datagrams were late. The records did not keep stolen time apart, so this is an inference.
That machine's share also doubled during the run, so the hosts' own load may have changed between the two runs.

**The longer waits follow from the busier machines.** A switch was 9 to 25 ms late at the p99, but two thirds or more of the datagrams were on time, which explains perhaps 10 of the 78 ms over the paths' floor.
From 55% busy on, relays and crowded clients nap for up to 20 ms in place of 3, and they too count stolen time. On one machine, runs at 58% and 79% busy had a p50 of 266 and 336 ms.

**Three faults were the rig's.**

- The switches refused 1,472 trains that were longer than a bundle, each of 39 datagrams or more, and left them out of the share lost. They now split them.
- A switch now sleeps 670 times a second on one thread, and takes three only while it is behind.
- The first consensus came out 7 s after its stated start, so a warm-up of 25 s did not fit in `+30s`. A warm-up now hurries to end 3 s before time zero.

We had guessed that bundles would be most of the packets left. About seven in ten are the exits' TCP, which is not bundled.

## The second question

This too was written before its cluster started. Is the rest stolen time, and does a switch with a fifth of the wake-ups still add to it? Which load between 27 and 42 Gbit/s do eight cores carry?
That load says how many machines the full run needs. This computer's host steals nothing, so it cannot tell. The same eight machines play finer stairs, with the plain emulator first.

## The second result

With bundles, eight cores carried their part of 40 Gbit/s for the last stair's 20 s, and the plain emulator carried 32. There was one run of each, with the three faults mended.

| | Plain | Bundles |
| --- | --- | --- |
| Warm p99 at 27, 32, 37 and 40 Gbit/s offered, s | 0.71, 0.72, 1.06, 7.9 | 0.67, 0.67, 0.76, 0.74 |
| Goodput there, Gbit/s | 24, 31, 34, 25 | 24, 31, 36, 40 |
| Drills in the founding | 24 | 3 |
| At 27: warm p50, ms; the median machine's CPU | 340; 52 to 63% | 305; 56 to 59% |
| Cores of a loaded machine: hosts and switch; stolen; the rest | 3.0 to 3.4; 0.1 to 1.2; 1.2 to 1.7 | 3.3 to 3.9; 0.2 to 1.4; 0.8 to 1.3 |
| The same on the authorities' machine | 0.43; 0.03; 0.03 | 0.45; 0.13; 0.07 |
| Lost between machines | 0.31% of the packets | 0.003% of the datagrams |

The median switch took 0.42 cores. The switches were 8 ms late at the p99 and refused nothing, and every machine was ready at time zero.

- **Stolen time is only about two fifths of what no host or switch used.** We had guessed more. The remainder is presumably the tunnel and the kernel, and bundles lower it by about 0.35 cores.
- The switch now adds about 0.1 stolen cores to an idle machine, where we had inferred 1.2. But that machine's unexplained time also fell without a switch, from 0.46 to 0.06. So the hosts were quieter, and these runs do not say how much of the gain is the mends'.
- This is a stair of 20 s on seven machines, with no drill or fault. The first rehearsal missed the same load, so 193 machines have little to spare.

# A relay's CPU

## The problem

The first relay used 67 CPU seconds per GB on the referee, against Tor's 46 on the same busy machine.
A profile showed cryptography at a tenth. Most of the rest was waking up: a typical relay sees 2,000
packets a second, one at a time, and pays for two polls, two reads and cold caches on each.

## Options

Commit `e471599` has the naps behind a switch. The scenario is `peak`, seed 2, 30 s.
All runs are the referee on a quiet 32-core machine, one run a row, and valid unless marked. Paths are drawn anew in each run, which alone moves p50 and p99 by 10 to 30 ms.

| option | CPU s per GB | median wait over distance (ms) |
| --- | --- | --- |
| Go's default threads (busy machine, seed 1) | 67 | |
| one thread (busy machine, seed 1) | 55 | |
| one thread (six runs) | 42 to 50 | 14 to 16 |
| and a 1 ms nap while packets come fast | 32 | 19 |
| and a 2 ms nap | 26 | 25 |
| Tor `-nodelay` | 39 | |

## The choice

One thread for each 400 Mbit/s, and the 1 ms nap. It costs about 4 ms of a 240 ms wait, and no change
in p99 could be seen. The nap is a raw `nanosleep`, because the runtime's sleep wakes for every packet
that its poller sees.

A reader that only naps and reads is never idle, so the runtime polls other sockets only every 10 ms. The first remedy,
for exits alone, was to nap every second time; it failed once the second read found packets too. Now each nap follows
a wait for a pipe that is already readable, which makes the runtime poll. A stand-alone echo server on one thread, on a
busy machine, gave these medians for a TCP echo, one 3 s run each:

| UDP packets a second | always napping | every second time | polling first |
| --- | --- | --- | --- |
| 3,000 | 17 ms | 0.9 ms | 0.3 ms |
| 20,000 | 17 ms | 17 ms | 0.3 ms |
| 35,000 | 17 ms | 17 ms | 1.0 ms |
| CPU seconds at 20,000 | 0.53 | 0.51 | 0.48 |

Not built: a second socket for bulk, steered by a class bit, would let only bulk wait. It would
reorder each link's packets, and show the class to anyone on the wire.

## Many sparse links

On 4,000 links every cell was acknowledged alone, so it cost two packets each way, and one core did
everything. `bench/forward` gave 257 Mbit/s on two cores of a busy machine. Letting bulk that is within
its grant wait 120 ms for its acknowledgement, and sending from a second goroutine, gave 678.
Half of what remains is the kernel's, and much of the rest is cache misses. With deadlines kept inside
the timer heap, and on a quiet machine, it forwards the whole 1 Gbit/s on 1.4 cores.

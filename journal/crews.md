# A relay on several cores

## The problem

A relay had one loop under one lock, and a second goroutine that sent its packets. Four cores carried only 1.5 times what one did. On the slice of the full network, the fastest exit ran short of CPU first, and so set everyone's limit.

`bench/carry` plays one relay's neighbours over sparse links, and raises the load in stairs. Its figure is the best stair with a p99 under 500 ms.

    taskset -c 4-15 go run ./bench/carry --relay-cpus 0-3 --position middle --class bulk --factor 1.2

## Shards lost

A prototype made a relay several whole relays with one identity, each with its own port, lock and loop. The client's ephemeral key named the shard, so that a circuit's four legs met in one.
On four cores it carried 2.4 to 3.2 times what dadca897 does, and 1.3 to 3.2 in a slower spell. That is more than we chose. It lost on everything else, by reasoning and not by trial.

| Way to reach a shard | Why not |
| --- | --- |
| A port for each | An operator's firewall opens one port. And a client or relay of dadca897 knows only that one, so any old relay on a path would force the whole circuit into the first shard. |
| One port, and the kernel picks by the peer's address | A circuit's legs then land in different shards of its exit. Worse, a middle's shard shows in the link that it uses onward, so the exit would learn two bits of the entry's address from each of four middles. |
| One port, and a rule in the kernel picks by the link's id | The peer then chooses the shard, and can use it as a tag. A client's ids change at random, and the kernel steers a whole train by its first packet, though it may hold several links'. |
| Either, with cells that cross between shards | Entries and exits deal each cell by the present state of four links. That would need a second kind of flow control between shards. |

Each way also needs the line's rate, the memory, each sender's limits, drills, draining and the filter of replays to be shared again, and multiplies the links between fast relays.

## What we built

Profiles on one core put system calls at 41 to 44% of a middle, and ciphers and copies at about a fifth. Neither decides anything. So the decisions stay in one place, and a *crew* takes the rest to other cores.
What is left under the lock is 29 to 35% of the work, so the roofline is about three times one core, however many there are. That is several times the largest line that the network plans for.

- **Reading.** The reader deciphers the link's seal and the circuit's layer, with keys from a cache that the turns fill. A turn believes the result only under the cipher and counter that it would itself have used, and does its own checks for replays.
- **Sending.** A turn writes only a packet's headers. Senders copy the cells, add the layer and the seal, and call the kernel side by side. Each peer has one sender, so its packets keep their order. A freed cell is not used again while a sender may read it.
- **An exit's connections** used to take the lock three times for each message, one goroutine after another. They now leave their results for whoever holds it.
- **By itself.** The crew exists only while the process has more than one thread, which it takes at three quarters of a core.

The cache first named a layer's key by the link's id and the circuit. A hostile entry could then have closed its link, opened a client's link under the same id, and had the relay peel a cell that it forwards unchecked. The name now includes the link's cipher (`TestALayerIsOpenedAheadOnlyOnItsOwnLink`).

The first crew carried less than dadca897: 1,200 of 1,830 Mbit/s, with a p99 of 660 ms. A node cut its grants once 500 packets waited, and counted those that had already left its socket. It now allows for what its crew can hold.

## Results

The relay had four cores of a 32-core AMD EPYC guest, and two cases ran at a time. Each figure is one run, with stairs a fifth apart and 0.6 s long. Only the third is of the final code. The exit's chat has `--chats 8000`.

| | dadca897 | With a crew |
| --- | --- | --- |
| Entry, bulk, Gbit/s | none, none, 2.0 | 4.9, none, 4.5 |
| Middle, bulk | none, 1.9, 1.7 | 4.4, 4.8, 4.5 |
| Exit, bulk | none, 2.0, 2.1 | 3.6, 3.7, 4.3 |
| Entry, chat, thousands a second | 70, 77, 62 | 130, 147, 120 |
| Middle, chat | 78, 72, 80 | 162, 167, 229 |
| Exit, chat | 49, 48, 59 | 59, 75, 97 |

"None" means that the sudden first stair, of 1.1 to 2.1 Gbit/s, was never recovered from. The crew's case led to [a further rule](whole-trains.md#a-limit-learnt-from-the-wrong-load).
Other runs are left out because the guest waited for its host's CPUs for 86 s or more in all. Both versions then often carried no stair at all.

The aim was twice dadca897 in every position. The final run meets it in bulk, and in a middle's chat. An entry's chat has 1.9 times, and an exit's 1.6. On loopback an exit also pays for its destinations' side of TCP.
After later savings in the loop, two pairs of runs with stairs a tenth apart met it in chat too. An entry carried 159 and 143 thousand a second, against dadca897's 66 and 68. An exit carried 113 and 101, against 49 and 50.
System calls are 46% of such an exit's work, and the rest is flat.

A crew costs about a third more CPU for the same load (7.0 against 4.4 to 5.8 µs a cell), which is why a relay does without one for as long as it can.

| One change, in one run | Effect |
| --- | --- |
| Without reading a batch's links ahead of its turn (`warm`) | An entry's and a middle's chat fell by 10 and 12%. The exit's rose by 7%, which is within a stair. |
| One thread more than there are cores (not kept) | From 1% less to 9% more. |

The change to the exit's connections was not measured by itself.

The scenario `gigabit-exit` offers the only exit 800 Mbit/s of payload for 25 s. With `--lanes 250 --probe-rate 4000Mbit/s --drain 8s` on 32 cores, every message was acknowledged in two runs. Only the second's waits were kept. Its warm p99 was 759 ms, where distance takes 504, so the aim of 1.15 times is missed.

That figure did not come back, and its cause is unknown. Later code played seconds 2 to 19, with `--epoch 1h --warm-up 3s --drain 4s`, so no epoch changed. Each figure is one run's warm p99 in ms, and the aim is 580.
The full size ran alone. The runs with a fifth of the users and of every line ran side by side, on four cores each.

| Case | Full size | A fifth |
| --- | --- | --- |
| dadca897 | 610 | 842 |
| The new code | 597 | 635 |
| Every line twice as fast | 608 | 626 |
| No random loss | | 596 |
| Both | | 569 |
| Chat alone, with the loss | | 577 |

So it is 1.18 times distance, and no worse than before. We suspected the exit's full line, but doubling it gains nothing. The exit took 1.6 cores. The largest part that we found is the entries' random loss
of 0.2 to 0.5%, which puts resent cells at the 99th percentile. The next things to try are a quicker repair of a message's last cell, and a run across a change of epoch.
One run of still later code had 583 ms, or 1.16 times distance.
In the full run with doubled lines, relays dropped 441 packets as malformed, and one was measured at 0.35 of its line. We suspected a crew's buffer that was used again too early, and that was wrong.
A trace of the same case on five cores showed 1,238 such packets, and all were Resets, in six bursts on drills' links. A lost Open earns a Reset for each packet that follows it, and a link remembers only its last 16.
They are no longer counted as malformed. Whether the wasted round trip explains the low measurement is not known.

## Other options that lost

| Option | Result |
| --- | --- |
| AES-GCM in 540 lines of our own assembly, with AVX-512 | It saved a busy relay 10 to 25%, and the whole system 4%. Nobody can review it for us, so it must not land. |
| A second socket for bulk | Chat's p99 at an overloaded middle fell from 199 to 292 ms to 40 to 69. It shows each packet's class on the wire, and costs 1 to 3%. |
| Dropping the link's seal | Not built. It would show the same bytes on both sides of an entry. |
| io_uring | Not built. It mainly saves the entry to the kernel, which batches already share. |

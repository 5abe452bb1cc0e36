# Bottlenecks that nobody announces

## The problem

The first release lowered no rate for loss, or for a queue that only some peers met. On the referee's `narrow` its
p99 was 8 to 17 s where Tor's was 2 to 3. With 750 relays on machines that dropped 4% of packets, it resent
17 million packets and carried under half of the load. [congestion-control.md](congestion-control.md) has the
grants and the stream's window, which stayed.

Designs were compared in the [replay](../docs/testing.md), on a matrix: a 4 Mbit/s bottleneck at the exit, the entry, the client,
each middle, a trunk or the clients' carrier; with a queue of 100 ms, one of 3 s, or a policer; under three times its
load of uploads, downloads or chat. `TestThreeTimesABottlenecksLoadCausesNoCollapse` is what became of it. *Carried* is
payload over the line's rate. Headers and acknowledgements cap it near 0.88 for a few transfers, and near 0.65 for chat at a relay.
Each figure is one run.

## A rate, or a window on each link

Both run one controller for each link and one for each direction of a node, since a thousand links with one packet in flight
cannot slow down alone.

- **Rate from measured delivery** is commit `65faa8b`.
- **The same with a window** is commit `6f6a424`. A link also stops at the bytes that fill the path and its target queue.

| | rate | window |
| --- | --- | --- |
| matrix, with only the window switched: mean carried | 0.648 | 0.664 |
| the same: light users' p99, geometric mean | 1,759 ms | 1,528 ms |
| uploads through an entry's 3 s buffer: carried, and light users' p99 | 0.56, 5.9 s | 0.74, 0.7 s |
| the same at the middles | 0.57, 27 s | 0.60, 2.2 s |
| through a trunk's 3 s buffer | 0.55, 38 s | 0.65, 38 s |

The window won, in deep buffers: there a rate goes on filling the queue for as long as the queue delays the news.
Elsewhere the two were level. I expected the window to be the cure for overload, and it was a small part.

## What collapsed was not the controller

With either design, chat at three times a line's capacity carried 0.04 to 0.5 of it, while the line stayed full. Counting
bytes by kind showed that two thirds were our own copies and pings.

| cause | what was seen | mend |
| --- | --- | --- |
| A link that missed one round trip had its whole queue copied to other legs, and the copies were copied again. | An entry held 23,000 cells for 150 circuits. | Cells that have not left are moved, not copied. |
| A stream whose legs were all suspect sent each cell on all four. | 17,000 cells within 4 s. It came back once, in a rewrite of the routing. | Only a cell that has timed out three times takes every leg. |
| Pings came every second, however slow the path. | 45% of a full line | Their gap grows with the round trip and the silence. |
| A timeout resent all that was old, though it was only queued. | A quarter of a download was repeats. | Only gaps and the oldest cell go, until that one is seen to pass the rest. |
| Chat's own queue was taken for TCP's, which raised chat's target, and so the queue. | Light users' median 4 to 12 s | Each class judges a standing queue against its own target. |

After these, all 18 chat cases carried 0.54 to 0.79.

## Who is chat

- **Demote a circuit whose chat has stood in a queue** (`65faa8b`). When a line narrowed, everyone's did. A light user then
  had a thousandth of the line and never cleared its backlog. Light users' p99 was 13 s as a geometric mean, and medians reached 40 s.
- **Queue chat fairly by circuit, and demote nobody** gave 5.8 s, with the same goodput. But 150 downloads that were each held to
  14 kB/s then passed for chat, and chat's p99 went from 0.7 to 2.3 s.
- **Kept:** fair queues, and the sender alone calls a backlog or a run of full writes bulk. Relays only cap chat's rate.

## Beside TCP

| line of 10 Mbit/s | first release: ours, TCP's | now |
| --- | --- | --- |
| a client and one flow, 100 ms of buffer | 2.6, 6.9 | 2.3, 7.1 |
| the same with 1 s | 0.1, 9.5 | 3.8, 5.5 |
| a trunk, four circuits and four flows, 100 ms | 0.9, 9.3 | 3.6, 5.7 |
| the same with 1 s | 0.1, 9.3 | 1.8, 7.6 |
| the same with 20 ms | 8.6, 0.1 | 7.6, 1.4 |

The last row is the weakest. Those four circuits are eight links, and by links TCP's fair part is 3.1. A queue under
20 ms with some loss looks like a lossy line with jitter, and treating it as congestion cut a transfer over such a line from 16 to 5 Mbit/s.

- A target queue that grew to 120 ms for slow senders never found TCP's queue foreign, and we got 0.5 of 10.
- Ignoring loss under 8% as random starved TCP outright. Loss behind a queue now always counts.
- Learning the random loss from all traffic let a policer ratchet it up to that 8%. It is learnt only while we are not filling the line.
  Learning it only after halving the rate was worse: TCP got 0.2 of 10.
- The stream's window yielded to TCP's queue even when the link no longer did, so it needed the same test.

## One packet size, or each path's own

The first release's packets did not fit an MTU of 1,400. Now all fit 1,280. On `peak`, relays send 51.4 packets a message where they
sent 45.6, and 4.60 wire bytes a payload byte for 4.58. That 11% of packets is the most that discovery could win back, so it was
measured as the first release's sizes, and not built. A cell is sealed end to end and may cross any of nine links, so a circuit
would have to probe all of them, again after each new leg, and its cell size would then tell a middle and an exit about the client's line.

## What an eighth of the full size added

Past its machines' limit, a quarter of all small messages waited over a second. I first suspected the inboxes, but one that
was starved of CPU under 30 uploads still gave receipts in 0.2 s. The replay then showed two faults of the transport.

- **A client with hundreds of links and too little CPU** collapsed. Its peers slowed what they sent it, but nothing slowed its uploads, which
  kept it from reading its acknowledgements. With 800 users and 10,000 packets a second of CPU, chat's median was 7 s or more, and up to 128 circuits broke.
  Holding bulk while the socket is unread gave 2.5 s, and counting the node's own lateness against what it sends, as well, gave 0.27 s.
  Both rules are for clients only. At relays the second cost a third of the goodput, and the first starved an exit's destinations.
- **An exit took its own connections to destinations for competing TCP**, and kept its inbound buffer full against them. A node that
  fills a line of known rate now knows that it is alone.

When 800 uploaders vanished at once, the others' chat waited 8 s. I blamed the inbox's memory, then the exit's pings, then its resends
to dead circuits, which were a fault but not this one. Counting the exit's bytes by class showed slow uploads leaving for their
destinations as chat. They now keep the class in which they arrived, and p99 stays at 0.7 s.

## A second pass, with more kinds of line

Each of these was found by widening a matrix, and none by the cases that the design had been tuned on.

**Beside TCP, in 75 cases** of five places, five buffers and three mixes, 13 gave one side under a third of a fair share. In a 1 s buffer we got 0.02.

- The stream's window had its own guess at whose a queue was, and once small it could never prove it. Taking the queue at the
  least window as others' failed, since the window hovered above that. Now one cell in 32 goes as chat and times the lines directly.
- An entry throttled its clients to 2 kB/s for a queue that only its middles' acknowledgements met. The mean over bytes was too noisy to acquit the line; a third of the bytes does.
- Behind a policer, four links each learnt the others' 6% loss as random, and TCP got 0.06. Learning only well below the peak rate did not help, and
  cut a lossy line's transfer from 15 to 7 Mbit/s. A policer spares small packets and random loss does not, so those now bound it.
- Requiring a sender to have yielded two thirds before a verdict calmed crowds, but starved us beside TCP (0.04). So did deeper retests.

Three cases are left, in which TCP gets 0.14 to 0.20.

**A hiccup fed on itself.** A 300 ms pause of an entry at two thirds of its line made chat wait 4 s, for 9 s. The measure is the sum over seconds
of p90's excess, averaged over eight kinds of hiccup.

| | seconds |
| --- | --- |
| before | 15 |
| no rescue onto other legs, or a longer target for chat | 15 to 16 |
| no ping for a leg that proved only late | 4.7 |
| and a link stops resending early after one wrong guess | 2.0, but p99 at 1% loss rose from 343 to 401 ms |
| **and early resends from a budget of the node's instead** | 1.5, with 343 ms |

**An exit's uplink alone.** Every case had narrowed both directions. With the kernel's TCP and only the uplink narrow, three times the load carried 0.2
to 0.9 Mbit/s of 3, and circuits broke. A write to a destination took one turn whatever its size, so TCP had 93% of chat's share, and the
links backed off from the loss that it caused. With both mended it carries 2.5 to 3.4. Two more designs failed:

- Counting TCP's retransmissions as the node's losses carried 0.12 of the line, and broke hundreds of circuits. It was never committed.
- Capping how many flows a node acts for by its rate (`046edfc`) had nothing to restore a rate that had fallen. Uploads collapsed in 7 of 108 runs.

**An exit short of memory** gave credit that its reorder cache could not serve, and discarded two fifths of its line: 22 Mbit/s of 33. Credit now follows the cache.

**A late node never competing as TCP does** was meant for machines short of CPU. In one pair of runs on three cores it was worse, and it was dropped.

## Against Tor on `narrow`

The referee on an idle 32-core machine, alternately, commit `58cb1ee`.

| seed | p99, ours and Tor's | goodput | senders that gave up |
| --- | --- | --- | --- |
| 9141 | 890, 8,817 | 170.7, 175.8 | 0, 53 |
| 9142 | 663, 2,946 | 172.4, 178.1 | 5, 35 |
| 9143 | 682, 5,304 | 166.6, 179.7 | 4, 53 |

Goodput is 3 to 7% under Tor's. In the replay the trunks run about 95% full, where a loss-based sender keeps them at 100%, and
each Tor sender that gives up draws a new path. The rate-only design did no better: 178 against the first release's 167 on seed 773, where the window gave 169 to 185.

## Wrong guesses

- That the low goodput of many transfers was the controller's. It was the measure: 35 s was too short for 40 reorder caches to stop filling.
- That a node's rate could follow a fixed part of what it delivered. The cuts compounded, and light senders stayed pinned.
- That a late CPU must be kept apart from the path's queue. Counting it in was simpler, and took chat's p99 at a starved entry from 3.5 to 1.0 s.
  A pause of a second costs a halving, which is regained in about as long.
- That slow regrowth was the price of safety. A queue that has gone is proof of room, so only a policer still needs it.

## Left

[The figures](second-release.md#bottlenecks) are in the docs.

- Chat at three times an exit's line carries 0.77 of the best in the replay, where its TCP retransmits a quarter of the line. The kernel's TCP does better.
- Where a whole network shares three cores, 1.5 times their load gives a p99 of 2 s, and three times carries an eighth of the best.
- Random loss costs one transfer up to a third, where the first release lost nothing.
- A flapping line carries four fifths of the best. Each rise costs half a second.
- Newcomers behind a deep buffer look like TCP to each other until the next retest.
- The transport and flow packages have 4,900 lines, against the first release's 3,500. Each fault above added a rule.

## An exit that slows for a trunk's queue

`trunk-queue-chat` fell under its bound on 2 seeds of 60, to 0.73 and 0.84 (`go test ./lab/replay -run ThreeTimes/trunk-queue-chat -seed 1-60`, at `bf47de4`).
The entry keeps 30 to 90 ms in the trunk's buffer, and the exit's acknowledgements meet that queue. The exit took it for its own line's,
and lowered its rate to 0.5 Mbit/s, which also held back its writes to the destination, though those do not cross the trunk. The queue dipped often enough to restart the test for another's queue.

The exit's TCP connections now acquit its line, as the waits of inbound packets do. They are asked only while its peers see a queue, so a calm exit makes no further system call.
The estimate adds twice the round trip's variation, so that a connection that is new, or has just met a queue, acquits nothing. The worst of the same 60 seeds is now 0.98.
Nor does one whose round trip is under 2 ms, since a destination on the exit's own network may not be behind its line.
Letting each link's own bytes acquit the line as well changed nothing that we could tell from chance, on one seed of the whole table, and was left out.

## A shaper on the exit's own host

`bench/networks/bottleneck.sh` broke 2 to 6 connections of 150 where chat overloaded such a shaper. It holds 100 ms, which is under chat's target, and passes small packets while it drops TCP's large ones.
A connection whose only segment is dropped on its own host tries again twice a second, and Linux ends it after 15 tries, whatever its user timeout. Writes counted as delivered, so the exit never saw any of this.

The measure is the most tries that any connection reached, in each of six runs of `exit-uplink-chat`, shortened to a minute.

| What the exit does after a drop on its host | How it knows of one | Most tries |
| --- | --- | --- |
| It pauses for half of the queue. | Bytes are unsent, with none in flight. | 7 to 12 |
| It counts a loss. | The same | 7 to 13 |
| It pauses for half of the queue. | The connection is in the kernel's state CWR. | 5 to 8 |
| It does both. | The same | 4 to 5 |
| **It pauses for the whole queue.** | The same | 3 to 6 |
| It counts a loss, and pauses for twice the queue. | The same | 1 to 4, with about 5% less goodput |

ECN causes that state too, so a connection that uses ECN is not asked. The first sign missed most drops, and also fired for bytes that only waited for their pacing. The pause needs no rule in the controller, and it ends by itself once the queue has gone.

# Probing on real processes

**Problem.** Authorities must measure within a tenth under load, without disturbing users or each
other, and found a network in seconds. [Results](../docs/results.md) has the current figures and their commands, and measurement.md why there are drills.

## A probe proves only the outbound link

Echoes and filler went with commit 59c1af2: a probe is now a drill with one pair. At first padding went both ways, and the reading was the lower
direction. With chat filling the relay's link, that gave as little as 0.65, in about one run of 60, always from the inbound side. That side was only the
relay's word, so it stopped no cheat. Without it the same workloads read 0.92 to 1.00 in 120 runs. Drills still test both directions.

## Padding below chat in queues that are not ours

With 750 relays on busy machines, three joiners made seven authorities drill in a row. Goodput fell from 4.9 to 1.4 Gbit/s for 5 s, and
chat's p99 was 4.7 s. The drills are now spread over half an epoch (95489e2). We did not drill only the joiners, because a link
would then count once for its old identities and again for its new ones.

Even one drill delayed chat, though padding ranked below it in every scheduler. Bulk and padding together held each hop at the congestion
control's target queue. In the replay, with 30 relays at load 0.46 and drills of 1 s, this is the median extra wait of a message sent in a drill's first half second.
In the second column, half of the relays are behind uplinks of 65% of their sum. In the third, four fast relays have CPU for 80% of theirs.

| design | free links | shared uplinks | short CPU | median vote behind uplinks |
| --- | --- | --- | --- | --- |
| Padding outranks bulk, and no more (bb5e751) | 110-150 ms | 490-570 ms | 390-460 ms | 0.79-0.84 |
| Bulk pauses | 20-90 ms | 450-550 ms | 225-330 ms | 0.82-0.84 |
| and a pair slows to a fifth by a queue of 135 ms | 30-45 ms | 320-350 ms | 200-280 ms | 0.81-0.86 |
| and by 80 ms, which we kept (f275ee3) | 20 ms | 180-240 ms | 170-240 ms | 0.81 |
| and by 135 ms, with an integral term | 25-45 ms | 210-220 ms | 150-260 ms | 0.77-0.78 |

Only the first and the kept row were committed. Each has two or three runs, of an authority's first drill, whose sizes are too large. A ramp of 0.7 s gave
little for its cost. Where a line carries under half of the size, no variant helped much: word of a queue must itself cross that queue.

Bulk must pause outright. If it only ranked lower, it would take what padding gives up in a shared line, and a reading would be of spare capacity.
We first forgot an exit's downloads, which took up to half of its inbound link. At load 0.7 the lowest vote sank to 0.69, and
honest drills were disputed. With 6a92e56 it was 0.93. Relays of a founding neither pause nor slow, since they have no users.

## Calling 6,000 relays

Stand-ins without a network had founded in 27 s. On real sockets an authority lost every answer: thousands of callers queued for the
endpoint's lock ahead of its reader, and the links then timed out. Letting one caller wait at a time (7880a02) brought all 6,000 answers.
The calls take 2.7 s of a notice of 6 s, so peers now dial later, and retry until the start.

Real relays on overloaded machines showed two more faults (f506229). One spoiled drill shrank every size for good, and an authority that
lacked a few relays stopped drilling. One remains: a fast relay that falls short once while its size doubles can be founded at a twentieth of its link.

## A network that carries only chat

We wanted under 5% on chat's p99, and no wait over 1 s. Where chat fills much of each link we missed both. These figures are from the replay with one real prober and survey added:
24 relays with only chat at load 0.4, and a drill of 0.5 s every 7.5 s. Paths differ between runs, so each compares
all messages with those of the same run that were sent over 1.5 s from a drill. Two seeds each.

First, chat queued behind padding on inbound links. Peers sent at the full rate until word of the relay's room reached them, and the room left out
an exit's TCP. Mending both (fb74c13) took a message's median extra wait in a drill from 210 to 90 ms, on one seed with chat never held.
Leaving chat a fifth more room took it to 27 ms, but made the drill disputed.

The rest comes from holding chat to the call's limit, which the fastest middles pass.

| a relay holds its chat | p99 rises by | longest wait | lowest tenth of the readings | a flood of chat leaves a probe |
| --- | --- | --- | --- | --- |
| whenever it has passed 1.5 times the usual share (until a83df56) | 38%, 40% | 2.0, 1.4 s | 0.76, 0.85 | 0.92 to 1.00 |
| only at three times the limit, and 50 to 85% of the link (b56ae44) | 35%, 38% | 1.7, 1.5 s | 0.65, 0.80 | as little as 0.39 |
| only at 88% of the link (not committed) | 14%, 2% | 1.6, 1.0 s | 0.67, 0.79 | not run |

The last row comes nearest, but then anyone who fills 85% of a link with chat takes most of its weight, and load enters the slow loop.
Giving bulk 6% of the line during a drill, for heavy chatters that count as bulk, showed no clear gain.

The usual share of chat was measured under the hold, so after an idle drill the limit crept up over four more, and each held
everyone. Only a run at the hourly rate showed it: p99 rose by 41 and 47%. With the usual share known, it rose by 7 and 1%.

But a cheat got that credit too, and so counted over twice. The bound of 1.5 comes first, so credit and hold are now at most a sixth of a size (a83df56).
In the replay that took the p99 of messages sent around a drill from 0.9 s to 1.7-2.4 s, and such a network is drilled a third as often.

## Entries that recognise probes

An entry sees where a circuit comes from, and every address of an authority or a relay is public. We found no probe that is hidden by default.
Middles could report how much each entry sends them, but a cheat can send cover traffic. Larger probes would catch a relay that serves only each
circuit's start, but honest attachments run as slow as 0.3 Mbit/s, so they would also cut honest relays. We built neither.

## Why unchanged relays swung

On real processes 8.9% of them first moved by a fifth and back. Most were cut for timed-out bulk probes (below). Then load made readings
drift down, through exits' downloads (above). With both mended it is under 1% by share of the circuits, though in shorter epochs with fewer drills.

A very large joining entry still moves everyone, because the others stop lending to the middle before it can replace them. Sharing its
shortfall between the two positions gave 10 to 14% in the simulator against 10 to 22%, on six seeds, so we did not commit it.

## The time limit on bulk probes

The first herding run cut 11 of 168 honest relays. With the limit lifted, on 50 real relays at load 0.7, 26% of 757 bulk probes
took longer than it: the median was 3.2 s, and 3.4% took over 12 s. A fixed 15 s would let a relay throttle every circuit
to 35 kbit/s on an idle network. So the limit is five times the recent median (67b74fc).

## What a lying authority can order

A call names addresses to dial, so one authority could aim 2,048 handshakes from every relay at any host. Newcomers are not
in the consensus, so we could not just require listed addresses. They open their own links instead, and a listed relay dials only eight unlisted addresses a call.

## A drill measures a shared CPU too

We expected 200 slow relays to fit on one machine, since they average 8 to 11 cores. But all fill their links in the same half second, with small packets.
On 32 cores that other work kept busy, the median reading was 0.67. On 17 machines it was 0.96.

## Before drills

**Collisions.** Two authorities on one relay each read half. With four authorities, a 1 s probe and
one probe a minute at random, about a tenth would overlap (by arithmetic; we did not run it).

| option | trouble |
| --- | --- |
| A lane for each relay, by its key | All authorities probe at once. But identities on one link could choose keys in different lanes, and never be probed together. |
| One authority at a time | No such choice, but n times slower: over 40 minutes to found 6,000 relays. |

We use lanes until the first consensus, and turns from then on.

**Load lowers readings.** A probe yields to small messages and shares with bulk, so a reading that
meets a burst is low, and none is ever high. On 100 relays at load 0.3:

| an authority reports | relays within a tenth, worst epoch | mean of all epochs |
| --- | --- | --- |
| its last reading (commit 2aada4a) | 84% | 94.7% |
| the higher of its last two, unless the last is a fall (4c099e5) | 96% | 97.8% |

Other work lies between those commits, so the gain may not all be this rule's.

**A failed probe is not excused.** Forgiving one failure would spare a relay that restarts during a
probe. But identities on one link could take turns at failing, and each show the whole link. The
other authorities' readings outvote the one bad one instead.

**What failed.** The first run shared 14 cores with other work, at a load of 150. The median reading
was 0.08 of the link, and half of the relays were delisted. To the survey, an authority's own shortage
of CPU looks like relays that share a link, so it probed them together again, and they stayed low.

We first left that to the `bandwidth` setting. Then we logged how late the authority's own 2 ms sleeps
woke during each batch. Up to 15% lag, batches gave over 80% of their links in all but one case; over 40%,
mostly under a third. Large batches caused the lag. An authority now shrinks its batches when it lags. On
20 relays, with the machine at a load of 150 to 175 (four pairs of runs, two with a steeper first version):

| | median reading over the link | first consensus |
| --- | --- | --- |
| fixed batches | 0.04 to 0.12 | 9 to 16 s |
| shrinking batches | 0.85 to 0.93 | 25 to 36 s |

Someone who can starve an authority's CPU can so make its joint probes smaller. They could do worse before.

**The simulator misses the slowest relays.** For `peak` without probes, at the same total traffic,
it gives link use of 35-38, 40-43, 44-45 and 42-44% for relays of 1-5, 5-20, 20-100 and 100+ Mbit/s.
Two real runs gave 18, 35, 46 and 46% (both at 2aada4a). Published weights were close to the true shares
in the 100-relay runs (total variation under 2.5%), so we suspect the split, which in the model never prefers a faster leg. That is not confirmed.

### Chat that filled a link

A probe held chat to a quarter of the link, so we expected readings of 75%. Over 27 workloads on a 10 Mbit/s link in
memory, a middle gave that, but entries and exits gave as little as 0. Counting the relay's bytes by kind showed why:

- Chat ran at 99% of the link, with acknowledgements on top. That left the shared bucket a second in debt, and the
  probe sat out its whole second on an idle link.
- Acknowledgements, resends after a timeout (30% of the link in one case) and an exit's TCP were outside the quarter.
- Inbound, grants do not hold chat. Each link may send 48 KiB ahead, and 2 KiB a second whatever its grant.

The first two were bugs. For the third:

| Option | Result |
| --- | --- |
| Count the traffic that the relay says it carried, as FlashFlow does | Chat need not wait, but a liar gains what it may claim: 1.33 times for a quarter. Not built. |
| Send echoes faster than the grant | Gets only its part of a full queue, and drops users' packets. Not built. |
| Filler for the bytes that others sent | The prober counts real bytes. With the two fixes, the reading is the link less chat's share, in every position. |

Filler alone, without the two fixes, left the worst readings at 0. It proves only the outbound link, so it counts only up to
what echoes have shown before.

What the probe gets, chat does not, so chat's share is a trade. The slowest round trip through an entry, usually 50 ms:

| Chat's share in a probe | Reading of a full link | With chat at 15% of the link | At 27% | At 52% |
| --- | --- | --- | --- | --- |
| 25%, before the fixes | 0-50% | 75 ms | 100 ms | 1.4 s |
| 25% | 74-75% | 74 ms | 130 ms | 1.4 s |
| 15%, which we took | 82-86% | 64 ms | 700 ms | 1.5 s |
| 12.5% | 85-88% | 290 ms | 970 ms | 1.8 s |

With four authorities and hourly probes, that wait comes for about a thousandth of the time. The loss of weight would last.

One workload stayed low: 400 users who overflow an entry's inbound buffer, at 42-85% over 24 runs. The first full echoes
were lost, so the relay learnt of the probe late. A longer memory of the last echo did not help. Opening with an echo of one
byte gave 75-85%, and once 59%. Under junk of four times the link, it took the reading from 23% to 91%.

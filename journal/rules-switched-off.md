# Each rule of congestion control, switched off

## The problem

`flow` and `pace` had grown by a rule for each fault, and nobody knew which still earned its place. So 42 rules were switched off one at a time, and the
table in `lab/replay/bottleneck_test.go` was played. Twelve played all 63 bottlenecks and the 100 lines shared with TCP, twice. The others played
a third of the bottlenecks and half of those lines, once. A mean moves by about 1% between seeds, and a worst share by a third, so only large effects show.

## What the table needs

With every rule, the bottlenecks carry 3.0 Mbit/s on average. Beside TCP the geometric mean of our share is 0.98 of a fair one on all lines, and 0.90 on the half.

| Rule | Without it |
| --- | --- |
| One cell in 32 times the lines as chat | Our share is 0.52, and 0.02 at worst. |
| A jam closes a conversation's window | 2.90 Mbit/s |
| A window grows gently on a long trip; frames that sat out an outage do not lengthen timeouts | Uploads through a deep trunk carry 0.6 of what they did, for each. |
| The target queue grows for slow senders; an empty queue speeds growth | Uploads through a trunk carry 0.4 and 0.6. |
| A node hears all its peers' losses when half have some | Chat through a policer carries 0.8. |
| A sender gets its rate back after backing off in vain; CUBIC's curve; the quick regain of a cut; competing after an overflow | Our share falls by 0.06 to 0.14, for each. |
| Loss counts sooner on a policed line; loss behind a queue always counts; bulk avoids a lagging leg; room is kept for bursts | TCP's worst share is 0.19 to 0.24. |
| A falling queue is our own; chat judges a standing queue by its own target | Light users behind deep buffers wait over 2.5 times as long. |
| Slow middles are offered more | The least used band of `peak` has 0.80 and not 0.94. |

The table is indifferent to the rest. Most of those serve a case that it lacks, and that another test has: random loss, reordering, a queue of 3 s, a short CPU or a crowd.
Three had no effect in the table and no test that missed them, and were deleted: a small window's question for an early acknowledgement, a quicker fading of the slowest
round trip, and a lower bound on growth behind a policer. That is a dozen lines. Deleting rules will not bring the transport and circuit packages to 10,000 lines.

## What the table found

**Uploads through a deep trunk collapsed** on five seeds of eight, to under a quarter of the line. Seed 1 had hidden it. The exit's acknowledgements cross the same trunk as the
entry's cells, so both nodes steered by one queue. Once the exit's rate had fallen it stayed there, and the entry filled the trunk with cells that the exit only stored.

| Mend | Mean over eight seeds, Mbit/s |
| --- | --- |
| None | 1.2 |
| A starved node puts up with 20 ms more queue (not committed) | 1.5 |
| An exit gives no credit while it holds a second of unwritten uploads (`fa92cd1` is the kept form) | 2.8 |

The case still varies, from 1.7 to 3.0, because the exit cannot tell that the way to its destination is clear.

**We gave way to TCP again and again.** The queue of two flows often falls by two fifths, which passed for our own queue draining. Each row is 120 to 300 runs.

| A queue is ours once it has fallen by | Our worst share | TCP's | Light users' median behind deep buffers |
| --- | --- | --- | --- |
| Two fifths, as before | 0.13 to 0.31 | 0.32 to 0.34 | 0.63 s |
| Half (`d410e18`, kept) | 0.38 | 0.34 | 0.67 s, measured at 55% |
| 55%, and a sender gets back up to three times what it delivered | 0.40 to 0.53 | 0.30 to 0.34 | 1.0 s |
| Half, with that, a longer backlog for slow transfers, and a cut to 0.8 and not 0.7 | 0.58 | 0.26 | not run |

In the whole table of `cae9afa`, on seed 1, our worst share is 0.42 and TCP's is 0.27 (`entry-20ms-1:1`; its next is 0.36). The worst bottleneck keeps 0.84 (`trunk-queue-uploads`).
Commit `faa8cd6` has 0.36 and 0.17 on the same 100 lines over three seeds. Its 0.48 was one seed of 75 lines.

**A path that narrowed cut its link's rate,** because every large packet in flight was lost. With those losses excused (`c2bd886`), uploads carry 14.8 Mbit/s of 17 in the third second, and not 11.2.

## Two scripts that failed

`bench/networks/bottleneck.sh` broke connections behind [a shaper on the exit's own host](bottlenecks.md#a-shaper-on-the-exits-own-host). Lowering chat's target to 0.6 of the queue at which a loss was seen
left four runs of six whole, against one of six, and was not committed. `policed-uplink.sh` failed for [what a trial of TLS costs](tunnel.md#a-trial-behind-a-policer).

# Congestion control

This is the choice of grants and a window. [bottlenecks.md](bottlenecks.md) has the controllers that replaced the estimates described last.

## The problem

No scheduler of ours sits in front of a relay's inbound link, which buffers 100 ms. A small message
crosses six such links, and has about 55 ms in all to stay within a tenth of distance. Attachments
want the opposite: the median one is 316 KB, so slow start is most of its wait.

The design asked for one controller: an end-to-end window driven by delay, or per-hop grants.

## Options

Commit `c50399c` has all three behind a switch.

- **Window only.** Links are paced at the peer's published capacity. One window, from 64 cells, aims
  at 25 ms of queue, with a ceiling for each leg that lags. It is not a window for each leg, because
  the entry picks the leg and the client learns only afterwards.
- **Grants only.** Each node shares its inbound link out max-min fairly, and says each sender's rate
  in every packet. The window is fixed at 1,024 cells.
- **Both.** Grants set the rate. The window starts at 256 cells, and only keeps the backlog in relays
  near 150 ms.

All runs are the referee on a quiet 32-core machine, one run a row, and valid unless marked. Paths are drawn anew in each run, which alone moves p50 and p99 by 10 to 30 ms.
*Excess* is a small message's wait less the distance over its own path's shortest leg.

| option | scenario | small p99 | excess p50 / p90 / p99 | attachment p50 / p99 | goodput | senders that gave up |
| --- | --- | --- | --- | --- | --- | --- |
| window only | peak, seed 2, 30 s | 573 | 16 / 54 / 137 | 1,023 / 5,998 | 184 | 0 |
| grants only | same | 523 | 15 / 44 / 104 | 794 / 5,322 | 185 | 0 |
| both (without early data) | same | 510 | 15 / 37 / 90 | 748 / 3,505 | 188 | 0 |
| both (invalid: emulator 7 ms late) | same | 546 | 29 / 60 / 126 | 833 / 3,830 | 184 | 0 |
| grants only | load 0.8, seed 1 | 689 | 51 / 84 / 138 | 1,974 / 34,084 | 274 | 7 |
| both | same | 687 | 43 / 95 / 146 | 1,427 / 26,371 | 283 | 0 |

## The choice

Both, against the design's advice. The window alone is slower for attachments and for chat at once:
it learns of a queue only after making one. Grants alone match at peak, but in overload every circuit
parks 1.3 MB in its middles, unevenly. Seven streams then heard nothing for 10 s. The two do not
fight, because one sets a rate and the other a backlog. Single runs cannot separate "both" from
"grants only" at peak; the choice rests on overload, and on memory.

## What failed

- **The exit's TCP side was the largest queue.** A destination's downloads ignore our grants. Clamping
  the receive window to grant times round trip was not enough: three segments on a 16 ms path are
  already 2 Mbit/s, and 30 to 50 ms of queue stood at a saturated exit. Pacing the reads to the grant
  took the median excess at load 0.9 from 57 to 36 ms (28 relays).
- Uploads were charged to the same bucket that small messages waited on. When a far destination's
  slow start ended, the backlog went out at once, and chat through that exit waited 800 ms. Quiet
  cells now have a bucket of their own, and uploads wait for their debt.
- Overload was judged before the send queue was served, so any relay with a cell just queued looked
  strained. Cold users waited up to 12 s at load 0.5.
- A sender's word that it is held back was believed without limit, so idle links could cut everyone's
  grant. It now counts for at most six times what it really sends.
- A base delay remembered for 10 s absorbed the standing queue, which crept up by 20 ms in a run.
- Wrong guess: I expected the queues of the slow middles to matter most. The exits' did.

## Filling a saturated link

Commit `0695e0b` planned on 97% of the inbound link and drained any queue over 2 ms. Run alternately
with Tor on fresh seeds, its goodput at load 0.8 was 3 to 6% lower, with delay to spare. Commit `e8441b7`
plans on 99% and lets 6 ms stand, which cost 4 ms of median excess at that load.

| `0695e0b`, seed | small p50 / p99 / p99.9 | distance p50 / p99 | attachment p50 / p99 | goodput | Tor's goodput | `e8441b7`'s |
| --- | --- | --- | --- | --- | --- | --- |
| peak, 101 | 269 / 662 / 790 | 250 / 630 | 881 / 5,677 | 190 | 184 | 187 |
| peak, 102 | 238 / 632 / 692 | 208 / 600 | 876 / 6,532 | 188 | 183 | 189 |
| peak, 103 | 284 / 529 / 648 | 268 / 504 | 792 / 3,645 | 191 | 185 | 189 |
| load 0.8, 101 | 262 / 634 / 733 | 208 / 596 | 2,488 / 23,405 | 258 | 275 | 272 |
| load 0.8, 102 | 249 / 628 / 665 | 208 / 590 | 2,390 / 20,960 | 273 | 280 | 276 |
| load 0.8, 103 | 295 / 543 / 803 | 268 / 504 | 2,238 / 19,960 | 268 | 278 | 285 |

At load 0.9 goodput is still up to 7% under Tor's. Not tried: serving the oldest attachment first, which
would finish more of them, and dropping the slow ends' reserve, which would lengthen the tail at peak.

## A node could not tell its own lateness from its link's queue

Delay was stamped when the loop read a packet, so a stalled process looked like a shrunken link. In a
traced run of `hiccup`, an entry of 240 Mbit/s that carried about 100 cut its inbound estimate to 120 and
then 85 before any fault, and took 6 s to regrow. [overload.md](overload.md) has what was done.

Slow regrowth is deliberate. With quick regrowth, a link that had really fallen to a quarter was flooded
again by each burst, and chat through it waited 3.7 s, ten seconds after the fall.

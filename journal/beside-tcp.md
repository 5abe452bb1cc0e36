# Sharing a line with TCP, again

## The problem

Of 300 runs of `TestNeitherSideStarvesBesideTCP -every-bottleneck`, 35 to 41 failed, and a circuit got as little as 0.03 of a fair share. Five of 189 runs at three times a bottleneck's load failed too.
Every cause below was found in a trace of the controllers' rounds, and each has a unit test that fails without its rule.

Unless a row says otherwise, figures are a circuit's or TCP's part of a fair share in the replay, as the mean of 6 to 20 seeds under 40. Each was measured with the rules of earlier rows, or most of them.

## The causes

| Cause | Rule | Before and after |
| --- | --- | --- |
| Reports round a queue of 860 ms to steps of 30, and CUBIC rests near its peak. That passed for a longer route. | No distance is found in a queue that was TCP's within 12 s. | Failures behind 1 s: 33 of 60, then 20 |
| The window subtracted the lower of two old scouts from a queue that swings by 300 ms. | Behind 300 ms or more, it follows the last scout. | With the first rule, 2 of 60 |
| Delayed acknowledgements kept an exit's TCP from acquitting its line of a trunk's queue. | The first 40 ms do not count. | `trunk-deep-uploads`: 6 of 20 fail, then none |
| A scout passes the backlog, so its leg seemed far ahead. All bulk went there, and three legs idled. | Bulk avoids a leg by bulk's own waits. | A lone upload behind an entry's policer of 6 Mbit/s: 4.3, then 5.3 |
| A window of two cells sends a scout in half a minute, so it stayed closed on TCP's queue. | A scout also leaves every 2 s, or every round trip. | Ours at an exit, behind 1 s: 0.5, then 0.68 |
| Behind 1 s, retests halve the rate for 3.5 s of every 12, and each shrinks the window. | Their period doubles twice, while the queue is deep and overflows. | Ours at a trunk: 0.47, then 0.79 |
| A loss behind a queue over its target caused no cut, though 5 ms over it shrinks the rate by 0.5%. | Such a loss cuts within 10 ms of the target. | TCP's at an entry, behind 20 ms: 0.35, then 0.55 |
| TCP empties a short buffer after each loss. The node took that for its end, or left the answer to its links. | A node competes for 12 s after such an overflow, through lulls of 0.5 s, held or not. | The same: 1.09. Ours at a trunk, behind 100 ms: at worst 0.23, then 0.49 |
| Each of four legs sees a quarter of a policer's losses, and took them for random. | While its node's line drops packets, a leg cuts to 0.7 for a single loss. | TCP's: 0.18, then 0.46 |
| A link that begins behind a full buffer sees only its top 30 ms, and took it for a policer. | A small flight cuts to 0.7 for losses behind 25 ms. | TCP's: at worst 0.33, then 0.61 |
| An overloaded exit's TCP resent twice what it was given, and the node counted none of it. | A connection's next turn pays for what it has resent. | `exit-queue-chat`: 2.19 Mbit/s, then 2.41 |

The idle legs had been TCP's only room behind a policer. Mending them took its share from 0.45 to 0.18, which is why legs needed a rule of their own.

## The result

Seeds 9101 to 9103 were played once, at `09c222ab`. None of 300 runs beside TCP failed. The worst shares were 0.38 for a circuit and 0.39 for TCP, and their geometric means 1.03 and 0.93.
Two of 189 runs at three times the load failed: `trunk-policer-uploads` kept 0.84 of its best, and `carrier-policer-downloads` resent just over a tenth of its packets. The bottlenecks carried 3.04 Mbit/s, against 3.06 with the first three rules alone.

`trunk-deep-uploads` passes on seeds 1 to 14, and the entry's queue of 1 s on 7711 to 7713.
`carrier-policer-downloads` resent 9.4 to 9.9% before, and failed on half of seeds 1 to 20 with these rules. [One more rule](bugs/thin-links-overrun-a-policer.md) mends that.

## What it costs

Where users overload a deep buffer of their own, their windows now take that queue for TCP's. The first three rules raised light users' median there from 3.1 to 3.8 s under chat. The others add this, mostly through the scouts that leave by time.

| Light users' median in s, behind 3 s | With the first three rules | With all |
| --- | --- | --- |
| A client's line, under uploads | 0.41 | 0.88 |
| The same under downloads | 0.70 | 2.25 |
| The same under chat | 3.7 | 4.9 |
| A carrier's, under chat | 3.7 | 5.8 |
| All 63 cases, geometric mean | 0.37 | 0.39 |

A scout every 4 or 8 s gave up to half of that back, but four downloads beside four flows then failed in a quarter of their runs or more. `uplink-queue-chat` carries 2.57 Mbit/s where it carried 2.88.
Of the 68 fixed lines, 65 meet their goal on seed 1, where all did. Two are the lengthened routes, which got 0.81 to 0.89 on four seeds before the change too. The third is a download at 200 Mbit/s and 340 ms, with 0.84 for 0.89.
On `narrow` with seeds 9101 and 9102, chat's p99 went from 776 and 679 ms to 712 and 644, and goodput from 177 and 173 Mbit/s to 174 and 179.
On `peak`, its p99 went from 638 and 528 ms to 628 and 544. But that of first messages rose from 868 and 820 ms to 1,054 and 997, and that of attachments from 5.4 and 7.2 s to 7.1 and 8.1. These are single runs, and the later build has other changes too.

## On real processes

These ran on two cores of a crowded machine, with no added delay.

`bench/networks/bottleneck.sh` failed for chat at an exit, with 67f89e29 too: three times the load carried 1.1 to 1.7 Mbit/s, against 2.4. The replay did not show it, since its nodes have CPU to spare.
A conversation may pass its window behind a node that is short of CPU, so each had up to 200 cells on their way through a full line, and a third of that line was repeats.
That leave now ends at a round trip of 8 s. The two cases carry 2.6 to 2.9 Mbit/s. A limit of 3 s gave 2.9, but a full machine's own waits are that long.

`bench/networks/beside-tcp.sh` has a download share 6 Mbit/s with the kernel's CUBIC. These are the circuit's Mbit/s in runs of 45 or 95 s, and 0.95 is a third of a fair share.

| Line | 67f89e29 | Now |
| --- | --- | --- |
| 20 ms | 0.25, 0.69, and 2.9 to 4.0 in ten runs | 0.26, 0.41, 0.45, and 3.2 to 3.8 in eight |
| 100 ms | 2.7 | 1.7 |
| 1 s | 0.19, 0.24, 0.33, 1.4, 2.1 | 0.26, 0.39, 0.51, 0.77, 1.5, 2.3, 2.3 |
| A policer | 2.5 | 2.1 |

So the script still fails on many runs, and so few runs show no gain. Two bad runs were traced. Behind 20 ms, a TCP with no distance refills the buffer at once, and the link lost a fifth of its packets at any rate. None of the controller's new rules acted there.
Behind 1 s, the link's state began afresh when the queue was already half full. It took TCP's queue for distance, and each dip of it for TCP's end.

Three later runs behind 1 s were traced at the entry. In the worst, a pause in the growth of TCP's first queue passed for 109 ms of distance. The queue then outgrew the margin for a foreign one while something other than the link held the circuit back, so the link backed off from a tenth of its share, and took 25 s to recover. No rule was tried for that.

## What failed

- **Letting the node answer a policer.** It hears one loss of each peer in a second, and learnt 2% as random. Hearing all of them made that worse. A threshold of one loss gave TCP 0.6, but halved goodput on a line that loses 3% at random.
- **The legs' rule for every link.** A lone link behind a policer then carried 3.4 of 10 Mbit/s.
- **Cutting to 0.7 behind any queue.** Lone transfers through buffers of 20 ms missed their goal. Competing there instead left TCP 0.22.
- **Allowing the window a quarter of the lines' queue** left backlogs of 4 to 7 s. Removing the rule for distance missed 29 of 30 lengthened routes.
- **Restoring the best rate after backing off in vain** seemed to gain much. It had only made the retests ineffective, which showed that they were the cost.
- **Rarer retests behind every queue,** and a node's long memory behind deep ones, broke the model's tests of a crowd and of short buffers.

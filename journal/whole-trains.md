# Overload that fed itself

## The problem

A relay that was offered more than its CPU carries kept far less than its best. On one core, dadca897's middle carried 996 Mbit/s of a rising mix, and 386 of a sudden 2,600, where a cell cost three times as much. Its exit fell from 810 to 52. In those runs chat grew with the load.

A trace of `bench/carry` showed three causes.

1. **Grants swung.** A late node cut them, caught up, and granted its whole line again. Senders' mean grant moved between 0.06 and 190 Mbit/s, and the socket dropped over 50,000 messages a second.
2. **Those drops were blamed on the path.** Trains shortened from 25 packets to one, and a lone packet costs the kernel six times as much as one in a train of eight.
3. **Small grants shortened trains too,** since one had to follow the last within 40 ms.

## What we chose

- A node that stays behind for 150 ms remembers the rate that it read, and grants from there. One pause proves nothing, and the limit is gone after a few calm seconds.
- While a busy peer's grant, and not the path, holds a link back, trains may be 200 ms apart and fill 60 ms of the path. The first 64 losses do not shorten them, and they grow back by three packets a second.

These are single runs of a middle on one core of a busy machine, while the constants were still being chosen. It was offered a sudden 3,400 Mbit/s, and a rising load reached 1,803.

| Version | Mbit/s |
| --- | --- |
| Whole trains alone | 1,025 |
| The remembered rate alone | 1,100 |
| Both | 1,603 |
| Both, bearing 1,500 unread packets in place of 1,000, with milder cuts | 1,926 |

On one core of a quiet machine, with trains up to 250 ms apart, one run each:

| Mbit/s | Best of a rising load | Of a sudden 3,400 |
| --- | --- | --- |
| A middle of dadca897, and this one | 1,220; 1,544 | 646; 1,390 |
| An exit of dadca897, and this one | 1,207; 1,203 | 866; 1,089 |

With the final code and a sudden 3,000, an entry, a middle and an exit kept 1,426, 1,677 and 1,174, where a rising load reached 1,210, 1,400 and 1,180.

On the busy machine an exit kept only 1,083 of its 1,764. On four cores the aim of 90% was missed. From 3 to 6 s into a sudden load, a middle kept 2,053 of its 4,523 when offered 9,600, and an exit 3,358 of its 4,313 when offered 7,400. The middle's cells then cost twice as much, so its trains had probably shortened.

## Four cores

A trace showed that such a middle never learnt its limit. It bore three times what its socket and its crew held when calm, which at 400,000 packets a second is more than they can hold at all.
It now bears 1,500 packets in the socket, on top of its crew's. That alone took one run from 1,925 to 4,702 Mbit/s. A node also no longer blames its line for what its full socket has lost.

| Mbit/s, on a quiet 32-core guest | Best of a rising load | Offered | From 3 to 6 s | From 7 to 10 s |
| --- | --- | --- | --- | --- |
| Middle | 5,479 | 9,600 | 4,609, 4,112, 4,178, 4,029 | 5,961, 4,939, 5,072, 5,365 |
| Exit | 3,970 | 8,000 | 3,219, 3,052 | 3,405, 3,507 |
| Entry | 5,560 | 9,000 | 3,545, 3,541 | 3,967, 3,871 |

So a middle keeps 90% once it has settled. **An exit's 87% and an entry's 70% still miss the aim.** The entry may have lost by the change: its one run without it kept 4,186 from 3 to 6 s, and one with only the first rule kept 2,316.
We suspect that the first flood's losses shorten trains, which regrow slowly on thousands of sparse links. An exit's reads cost over four times as much in the overload, probably since on loopback they also do the destination's sending.

| Tried in `train_test.go` | Result |
| --- | --- |
| Trains regrow by eight packets a second, not three | A policer of 10 Mbit/s passed 8.0, not 9.6. |
| Any busy peer excuses losses, whatever its grant | It passed 4.7. |
| Excused losses do not slow the path's rate either | No harm there. It was not measured on four cores, and so not kept. |

## A limit learnt from the wrong load

An entry on four cores then carried 540 of a sudden 2,500 Mbit/s, on 0.6 cores. A trace of the same case showed a limit of 14 Mbit/s, learnt while the entry was late with nothing but handshakes, which took four seconds to outgrow.
A node now learns a limit only while most of what it reads is bulk, and outgrows a hundredfold error in 1.6 calm seconds.

## Narrow paths and policers

The prototype ignored the path's rate and excused every loss whenever the peer was busy. We expected that to cost little. It broke both kinds of line, in the tests of `train_test.go`.

| Towards a busy peer | Queue's p95 on 0.5 and 2 Mbit/s, ms | Mbit/s through a policer of 10, with bursts of 2 and 10 ms |
| --- | --- | --- |
| Before | 172, 108 | 9.5, 9.7 |
| The prototype's rules | 413, 213 | 0.1, 0.5 |
| 20 ms of the path, and 128 excuses | 186, 128 | 1.3, 4.6 |
| The same, only while the grant is under the path's rate | 173, 106 | 3.7, 9.7 |
| 60 ms, and 64 excuses (kept) | 173, 106 | 9.6, 9.7 |

The four uploads of `bench/networks/offload.sh` take 3.9 to 5.9 s of the 15 that they may.

## A slow node with many links

`TestANodeThatIsOfferedFarTooMuchKeepsItsGoodput` floods a simulated CPU over 150 links. In trains of eight it could read 79 Mbit/s. The rules that had served the fast relay did little here.

| Version | Mbit/s |
| --- | --- |
| Before | 21 |
| Both changes. Trains grew back by one packet for each 64 that arrived, which under a trickle takes minutes. | 31 |
| Trains grow back by the second. The socket's queue still passed for a narrow path, of which a train might fill 20 ms. | 29 to 41 |
| The remembered rate grows a quarter as fast (not kept) | 41 to 58 |
| A train may fill 60 ms (kept) | 69 to 70 |

Later code had 59 to 65 on ten seeds. The node still reported its own lateness as a queue, and senders' estimates of their paths fell from 37 Mbit/s to under 1.
While its grants hold them back, and it is not [cautious](stalls.md), it now leaves out the first 100 ms. That gives 65 to 70 on six seeds. The figures for four cores are from before this rule.

## Cost

Where a busy peer's grant is just under a narrow path's rate, chat waits behind longer trains. With 1.6 Mbit/s granted on a path of 2, the queue's p95 rose from 31 ms to between 101 and 153 on six seeds, with trains 250 ms apart. That broke the test's limit of 150, so they are now 200 ms apart. It is then 105 to 123 ms, and the slow node above keeps 62 to 67 Mbit/s.
Peers of dadca897 keep their short trains, so a relay among them gains only from the remembered rate.

# Overload of the CPU, and by chat

## The problem

Grants and windows dealt with one overload: too much bulk for a link. Two others made the network collapse.

- **Too little CPU.** At full size, 10.25 Gbit/s offered gave 1.1. 300 relays on ten cores did the same: 614 Mbit/s
  offered gave 50, with 18 wire bytes for each byte of payload and 7,600 exits blamed.
- **Too much chat.** The audit, with 900 streams, saved 1,400 messages a second of 7,300, and reset a connection.

Both fed on themselves. Delay looked like loss or death, so links resent, streams sent four copies, and clients rebuilt circuits.

## CPU

Commit `93ef67d` has most variants behind environment variables. The local runs are 300 relays on ten cores, one run each. They are
noisy: the kernel left a quarter of those cores idle while big relays waited for seconds.

| step | load | small p50, ms | unanswered | goodput, Mbit/s |
| --- | --- | --- | --- | --- |
| before (two runs) | 0.3 | 7,500, 9,900 | 46,000, 54,000 | 50, 54 |
| kernel stamps, and shedding from 10 ms of lateness | 0.3 | 650 | 2,600 | 55 |
| shedding from 25 ms | 0.3 | 5,900 | 26,000 | 36 |
| that with bursts, and blaming an exit quickly only on a middle's word | 0.3 | 1,700 | 7,900 | 50 |
| shedding from 25 ms, in a trickle | 0.12 | 390 | 0 | 163 |
| the same, in bursts | 0.12 | 340 | 0 | 223 |

On 20 four-core machines, offered 1,648 Mbit/s, the old code left 41,896 small messages unanswered and carried 352. Shedding from 25 ms
left 8,505 and carried 404. From 10 ms it left 1,952 and carried 465, so 10 ms stands.

**How hard to cut.** Up to `1638d12`, a late period cut bulk to what the node had just carried, by half at most. A mostly idle relay then
lost half at every stumble. `8736e36` cuts in proportion to the excess. These ran side by side on seven cores each:

| 200 relays | load 0.16: goodput; p99 on open streams | load 0.24: goodput; unanswered |
| --- | --- | --- |
| no shedding | 122; 1.6 s | 74; 5,245 |
| cut to what was carried | 83; 1.6 s | 42; 524 |
| in proportion | 127; 1.3 s | 84; 671 |

Fresh seeds were less kind: [past runs](past-runs.md#short-of-cpu) have them. At the limit, shedding still costs goodput. We keep it,
because small messages come first, and because the old code's failure past the limit was far worse than this one's cost at it.

## Chat

`TestChatPastALinksCapacityKeepsItUseful`, in Mbit/s carried of about 4, with the entry, the exit or the middles narrow. One run each.

| design | entry | exit | middles | a light user's median wait, at worst |
| --- | --- | --- | --- | --- |
| before | 1.1, or no finish | 3.8 | 1.1, or no finish | 9 s |
| no copies on a jammed path, and turns by weight | 1.2 | 4.3 | 1.5 | 21 s |
| and relays demote chat on a jammed link | 1.5 | 2.8 | 2.4 | 1.2 s |
| or senders demote what their window holds back | 1.1 | 3.8 | 2.1 | 0.13 s |
| both | 2.3 | 3.9 | 3.1 | 0.18 s |
| both, keeping cached cells for 20 s and not 5 (chosen) | 2.5 | 4.9 | 3.0 | 0.13 s |
| that, and demoting on all links when the node is jammed | 2.8 | 2.4 | 3.0 | 0.19 s |

The audit's overload now saves every message. A least window of 2 or 4 cells, and resending only below the highest cached cell, gained nothing.

## What failed

- **Bursts for everyone.** They save CPU, but into a link that had fallen to a quarter they made chat wait 4.9 s. A node now asks for them.
- **Believing one leg about a jam.** A review showed that one middle could then stall a circuit for minutes.
- **Demoted replies starved behind an exit's uploads,** which leave without waiting. The exit's grants now fall when its link is in debt.
- **Remembering a low grant for longer,** and **giving small testnet relays a lower priority.** Neither helped. They were never committed.

## Wrong guesses

- That one relay short of CPU would show the collapse. In simulation the old code handled that well, and carried 38 to 41 Mbit/s
  where the new carries 33 to 37. It took many processes that share cores.
- That 48 machines holding the 10 Gbit/s run's load showed the cure. The old code held it too, on those machines.
- That `hiccup` showed it. The old code had taken 18 s to recover on a Xeon, but on the EPYC that ran the new code both take 6 s.

## Starving in a deep jam

With 78 uploads through an exit of 1 Mbit/s, one of the newest delivered nothing for 30 s in 7 runs of 90
(`TestExitShortOfBandwidthRefusesWithoutDropsOrRedraws`). Middles held hundreds of cells for each leg, and a leg moved as few as three in that time.
Older circuits had stopped seeing the jam, and advanced by resending as chat. The newest saw it, and so waited.

| Change | Runs with a starved circuit |
| --- | --- |
| The fair queue counts no turn that jumped the round | 1 of 24 |
| Resends bounded by the window | 5 of 20, and a lost tail is not resent whole |
| The first cell goes as chat from the second timeout | 2 of 232 |
| From the first timeout | 0 of 100, but that adds to every short jam |
| **From the second, or after 4 s** | 0 of 100 |

The losers were a line or two each, and were not committed.

**Still open.** In that jam the clients send over twenty times what the exit takes, into the middles' queues, and the newest circuits
get a tenth of the mean. Nothing is lost, but a stream's window does not follow a queue of minutes.

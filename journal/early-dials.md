# What a dial does once its early data has left

## The problem

In the black-box check the SOCKS5 proxy reset dials that carried early data, often within a second, and sometimes with every relay up.
Over 22 records, matching each reset to the nearest line of its proxy's log gave these causes. The count leaves out resets during a fault of the proxy's own host. Commit dadca897 has them all.

| The log said | Resets | Cause |
| --- | --- | --- |
| The exit does not answer. | 570 | Two middles called the exit silent, which takes 0.5 s, and the dial failed at once. In 227 of these no exit's program was down. |
| No answer in time, the consensus is out of date, no middle or entry answers, or a relay is overloaded. | 427 | The epoch ended while the dial had no leg, or the dial then lost its last. It could not start again without risking a second delivery, so it failed, and named whatever had held it up. The check's epochs last 5 s. |
| The exit no longer has the circuit. | 42 | An exit had restarted during the dial or just before it. |
| A relay is shutting down. | 2 | The log does not say which. A draining entry failed a dial that could not move, and a draining exit's refusal still counted as doubt. |

The first guess was that a busy machine made middles report a silent exit. That explains only the first row. The texts of the second look like those of the 15 s limit, but nearly all came sooner.

## Options

| Option | Why not, or why |
| --- | --- |
| Send the data again through the next exit. | The first may have delivered it. |
| Believe an entry or middles that refuse the build. | One of them could pass it on all the same, and the data would arrive twice. |
| Send no early data. | That costs every dial [a round trip](early-data.md). |
| Repeat the same hello until the exit answers (chosen). | The exit knows a circuit by its hello, so it gives the same reply, or refuses under seal, after which a new attempt is safe. Nothing is drawn. |

The first three were rejected by reasoning, and not built.

An old hello would show its exit that the client had been away, and would reach an exit that old weights drew. So a dial under a consensus that has run out keeps its data back, and is drawn again as before.
That missed a client whose clock is slow, which does not know that its consensus has run out. Seed 54 of the replay showed one keep its old path, since an exit takes the last epoch's hello for half an epoch.
Such a dial now withdraws as soon as it learns of the new epoch, and in that seed it is done in 0.3 s. A shorter time at the exit was rejected, since honest hellos name the last epoch too.
A dial that has sent nothing takes the next exit on the word of two middles, as a stream does.

## What it costs, and what stays

A dial that has sent data to a dead exit now fails after 15 s, and not after 0.65 s. The session's later dials still take the next exit at once.
While the authorities are down, a plain connection's first bytes wait a round trip.

An exit that has run for less time than the dial took cannot show that its earlier run lacked the data. One that has lost its onion keys cannot answer at all. Both still end in a reset.

## Refusals by an entry or by middles

In the black-box check's overload run (seed 63006), no dial got through for as long as the load lasted, and the proxy reset 642. The first is by design: 450 senders that never pause keep the entries' chat waiting, and an overloaded relay takes no new circuit.
The resets were dials whose data had left with a build that the exit never answered. A dial now [withdraws](../docs/circuits.md#builds) such a build.

| Option, in a shorter run on four cores | Resets | Refusals with a reply |
| --- | --- | --- |
| As before | 246 | 154 |
| Keep data back after a refusal | A session did that already. Each of the 340 users still had a first dial. | |
| Withdrawals, which share one circuit's turn on a link | 59, 40 | 518, 555 |
| **Withdrawals, which share eleven** | 0, and 0 on seed 63008 | 598, 593 |

With one turn the middles answered at once and the exit never did, on links that many circuits shared. A turn for each withdrawal was not built, since a flood of them could then crowd out open circuits.
A dial is still reset if its entry passes nothing on, or if its exit is of an earlier release.

## The checker

For a while the rule `dropped` excused a reset while any relay was out, which is most of a run. It seemed that a strict rule needed the dial's cause in the record.
It needed only a product that gives up for few reasons: [the rule](../docs/testing.md#the-black-box-check) now lists them, and finds the reset of seed 61012 in its old record.
A second tester planted two resets that it still excused: after brief silences of two exits in turn, and a minute after a silence of 8 s. It now judges one exit at a time, and by the whole wait.

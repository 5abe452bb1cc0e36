# Leaving a dead exit when the middles are standbys

**The problem.** In a stress run of the real programs, a third of the relays crashed and came back, and another site was cut off 35 s later. Some senders then waited for six minutes.
`go test ./lab/circuittest -run WaitsAfterASitesLoss -v -site-senders 100 -seed 1-4` repeats that in virtual time, with 45 relays in three sites and a message from each sender every 4 s.

**The causes.**

1. A replaced middle was no witness for the rest of the term. The stream then needed two timeouts of 28 s or more, through two entries.
2. A successor that began at a dead entry moved, often back to the entry that had been tried. A circuit that had moved counted for neither, so the stream went on dialling the dead exit.
3. A user whose entry and both beacons were silent drew other beacons only after 30 s.

**The rule** is `Term.Judge`. Two witnesses still condemn an exit at once. So does the word of every middle within reach, standbys included, through each of two entries.
An entry can choose the standbys and hide the honest middles, but the other entry reaches those. Such a word counts for the circuit's present entry even after a move, since no earlier entry can make honest middles say it.
A successor whose entry is dead no longer moves to the entry that was tried, while there is another. Silent beacons are replaced after 11.5 s and then every 10 s, out of the quick draws.

The p99 is of the messages of the 70 s after the loss, and each range is over the seeds.

| Rules | Seeds | Faults before the loss | p99, s | Longest, s | Senders over 20 s |
| --- | --- | --- | --- | --- | --- |
| Old | 1-4 | none | 36-360 | 360, the test's limit | 20 of 400 |
| | | one crash | 288-324 | 357 | 87 of 400 |
| | | four crashes | 336-360 | 360 | 155 of 400 |
| The exit's rule and the moves | 1-4 | none | 7.7-11.4 | 34 | 5 of 400 |
| | | one crash | 8.5-20.0 | 39 | 10 of 400 |
| | | four crashes | 8.7-16.0 | 63 | 5 of 400 |
| With the beacons too | 101-110, not tuned to | none | 6.2-11.3 | 19 | 0 of 1,000 |
| | | one crash | 5.6-11.4 | 17 | 0 of 1,000 |
| | | four crashes | 8.3-16.5 | 85 | 1 of 1,000 |

**The price.** The three searching adversaries score as before: 1.7, 9.2 and 56.3. `TestLyingMiddlesBuyAnEntryFewDraws` is unchanged, and gives 1.03.
An entry with one lying middle can have a second circuit built to the same exit. Two colluding entries pass the budget for an exit whose path has two lying middles. An outage of 20 s shows the user to four beacons in place of two.

**What failed, or was not built.**

- To replace silent beacons every 1.5 s left 1 of 3,000 senders over 20 s, at 22 s. But an outage of 20 s then tried ten entries, and 7 of 48 users showed their second by chance, which fails `TestAnOutageInAUsersFirstRunShowsOnlyOneOfItsEntries`.
- We guessed that `User.entry` should stop hoping for an absent entry while a term is on trial. With an exit that holds messages and three dead entries of five, 50 seeds took the same 56 to 91 s with and without that, so it was removed.
- A middle could count as unreached after a short time, without its entry's word, which takes 4 s. Two lying standbys and a slow honest path would then be enough for a draw, so we did not build that.

**What is missed.** The goals were a p99 under 5 s, and no wait over 20 s.

- About one sender in nine loses both its entry and its first beacon, and waits 11 s. [slow-failover](bugs/slow-failover.md) says why that stays. One whose first four beacons are all silent waits over 20 s, which this small network cannot show.
- The wait of 85 s was at a living exit. All four middles were dead standbys, and the term replaced no more, likely since four crashes had spent its budget. Further replacements would let an entry seek its accomplices.
- A few senders wait 17 to 22 s on a circuit that works again. The exits' resends have backed off to 8 s by then, which is the likely cause.
- An exit that answers its middles and holds the messages still costs 56 s or more.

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

**What that missed.** The goals were a p99 under 5 s, and no wait over 20 s.

- About one sender in nine loses both its entry and its first beacon, and waits 11 s. One whose first four beacons are all silent waits over 20 s, which this small network cannot show.
- The wait of 85 s was at a living exit. All four middles were dead standbys, and the term replaced no more, likely since four crashes had spent its budget. Further replacements would let an entry seek its accomplices.
- A few senders wait 17 to 22 s on a circuit that works again. The exits' resends have backed off to 8 s by then, which is the likely cause.

## The second round

On real processes, four rounds of crashes and a site's cut still left 6 of 300 senders over 20 s, and one for the whole 100 s. The four longest said that no middle answered.
We had guessed at the exits' budget. `TestASenderOutlivesAnyNumberOfItsMiddles` shows the middles' instead, and a small network that has avoided every middle.

| Change | Seeds | p99 with no crash before, s | With one | With four |
| --- | --- | --- | --- | --- |
| None | 1-2 | 3.7-7.6 | 8.2-9.1 | 7.4-9.2 |
| The stand-ins are the beacons, at growing gaps | 1-4 | 1.5-2.8 | 4.3-6.0 | 6.6-7.1 |
| A middle is also out of reach after a second, and one that two entries cannot reach is replaced outside the budget | 1-8 | 1.5-1.8 | 2.9-3.9 | 3.0-5.0 |
| All | 7701-7710, not tuned to | 1.2-1.8 | 2.8-4.1 | 2.9-4.8 |

The longest wait of those last 3,000 senders was 11.2 s.

The real processes also lose a machine of their inbox. They went from a p99 of 13.3 s to 6.4, and the longest from 100 s to 15. A successor that had met dead exits then waited up to 16 s at the dead machine, since every failure doubled its patience.
Without that, and with the exit's warning of a slow dial, two runs gave 3.7 and 3.5 s, and at most 8. One run of an earlier build beside other tests, on starved cores, gave 16.5 s and 39.

**Random beacons were older than stand-ins.** They hid a user's spare entries, and the shared list has since made that needless. A network can bring out that list anyway, and a beacon that answers has its link ready.

**The price.** With 80 rounds on four seeds, the searching entry, exit and inbox score exactly as before, and the searching network is shown no second entry.

- Entries that suddenly fall 7 s behind get five handshakes from each user where they got one, and none the next time. An entry that has said that it is short of CPU still gets 10 s.
- The eight stand-ins see a user's address at each long silence of its line, where ever new entries did.
- An entry with lying middles gets a draw if the honest middles bring nothing for a second through the other entry too. The first round refused that. It now holds only of middles that have not even answered that entry, and a path that sheds gets 10 s more.
- Two colluding entries can try four middles every 8 s, while they stop the circuit.

**Not built.** To count standbys as witnesses would be quicker by about 2 s. By calculation, an entry whose accomplices have a fifth of the middles would then raise its exit's share by half, where it now gains a fifth.

**One state machine.** `internal/base/silence` now times the entry, the path and the inbox's process, which each had their own. Their evidence stays with them. So does the stream's stall of 12 or 28 s, which is measured in bytes as well as time.
We read the rest again with a view to merging it, and left it. That stall is sampled every 4 s, and starts afresh when enough bytes have moved, whereas a `Wait` never goes back. It would need every one of its fields, and a `Wait` beside them.

An exit that answers its middles and holds the messages still costs 56 s or more.

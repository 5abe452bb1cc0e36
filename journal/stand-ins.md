# Stand-ins: what a network sees when it fails the first entry

[docs/failover.md](../docs/failover.md#stand-ins) has the rules.

## The problem

A user kept two entries, a third, and a few for restricted networks. Beacons hid them from a network that dropped everything. But a network
that blocked only the first entry saw the second, and by blocking on it saw the rest. That set named the user on any later visit.
The network did not even have to block. Holding one answer for a second made a circuit try the second entry.

Three aims pull against each other. A user must get through when its first entry fails. It must meet few entries, since each may be
hostile. And what it shows must not be a lasting choice of its own. No private draw gives all three: if it lasts it identifies, and if it is renewed it exposes.

## Options

| Option | Against |
| --- | --- |
| Reach the second entry through a throwaway first hop | That hop sees the user's address and timing, so each is a new exposure anyway. It also adds a hop and a format. |
| Use the second entry only once the consensus has dropped the first | A dead entry would cost up to an hour. |
| Ask a beacon whether the first entry is dead | The beacon must wait out a silence of its own, and the 2.5 s have no room for that. It would also learn the first entry. |
| Draw stand-ins privately for each visit, within budgets (7dcc2dd) | A network could spend the budgets by feigning moves. The user then showed its last draw everywhere, and 16 of 16 were recognised. |
| Draw privately within the budgets, and use a shared list past them | Being past the budgets is rare, so a network could mark a user by spending them. |
| **Give all users of one first entry the same eight stand-ins, and begin each visit at a random one** | A dead entry's users move to eight others, and not to all. Anyone can read a list. |

The shared list meets all three aims, and it needs no budgets and nothing on the user's disk.

The second entry stays because an exit or an inbox can stall a circuit at will, and must not get a new entry for that. So the client has to tell
a stall beyond the entry from one in its own network. The link can: its packets are numbered, so a fresh ping that is answered with nothing missing shows that nothing is held.
A hostile entry can feign loss and so get a stand-in, but it cannot choose which.

## A list that nobody can steer

The consensus has a seed, and each entry's weight from before that seed was known. Each place on a list is a weighted draw from those.
Publishing the lists themselves would take eight names for each entry, and the authorities would need the same seed to make them.

| Attack | Answer |
| --- | --- |
| A relay grinds an identity for the seed, and joins. | It had no weight before the seed. |
| It lists many small identities early, and gives its line to the one that wins. | Each counts only for the weight that it had. So a list of who was listed would not do. |
| It rents capacity for the epoch of the draw. | It counts for no more than it has now. |
| An entry picks an identity whose own list has accomplices. | Entries that are new, or have more than doubled, share one list. That leaves an entry a choice of two lists. |
| An authority varies its vote until the seed suits it. | The seed comes from secrets that were committed beforehand. A hash of the document or of its signatures would allow this, since a signer can make many valid signatures. |

Commit and reveal has a known bias. An authority that holds its secret back gets a second seed, so each liar can at most double an accomplice's chance of being on one chosen list.
That delays the seed by 24 epochs. Removing the bias takes threshold signatures or verifiable secret sharing, with a setup among the authorities and a new library.
A construction of our own would have removed it for one liar, and was dropped because the project invents no cryptography.

Until a network's first seed, which normally comes in its second epoch, the document's hash takes its place. A lying authority can steer that, and can make it last 24 epochs. A fixed value would be worse: with that,
eight ground identities with 0.08% of the weight took all eight places of a chosen entry.

### Why eight

This is the part of a dead entry's users whose stand-in is then offered more than its line. It comes from a model with the weights of the 2,477 guards that are not exits in a Tor consensus of February 2020, and 20,000 deaths drawn by weight.

| Places | At load 0.5 | At load 0.8 |
| --- | --- | --- |
| 1 | 50% | 85% |
| 4 | 15% | 50% |
| **8** | 6% | 29% |
| 16 | 2% | 15% |

Private draws spread those users over all entries, so this is the design's price. It lasts until the consensus drops the dead entry, when its users go to their second entries.
Eight is the most that has a user meet no more entries than the budgets did. Those allowed 17 draws of two in 60 days. A user who now tries every place under three seeds meets 33,
of which 9 are due to changing weights and absences (`TestAUserWhoTriesEveryPlaceMeetsFewEntries`).

With 6,000 relays, of which 2,000 are entries, the document grows from 474 to 478 kB. A difference grows by the 32 bytes of the seed, and from 26 to 45 kB in the epoch of a new one.

## Results

`go test ./lab/circuittest -v -run 'FeignsMoves|OpenAsTheDevice|LearnsOnlyTheFirst|SearchingNetwork|HoldsOnly'` plays networks that meddle with the first entry.
When two networks each feign 24 moves, the second recognises 1 to 3 of 16 users of one entry on seeds 1 to 7. A guess gets 1 on average.

| Network | Users who showed their second entry |
| --- | --- |
| Blocks the entry, its long packets, or each entry that gets a circuit; 250 entries | 0 or 1 of 24, which is chance. As few showed any other entry on two visits, apart from the shared list. |
| Random policies of dropping, holding and reordering; 120 entries, seeds 1 to 8 | 0 of 24. Without the check for losses, 8. |
| Holds only a far exit's answer | Without the fresh ping, 10 of 10. With it the test's bound of 5 holds on seeds 1 to 5. |

The wait for a dead entry comes from `go test ./lab/replay -v -run 'TestFailoverAtPeak/entry/(cut|kill)' -failover-seed N`. This is the p99 of those who used it, in seconds, for seeds 3, 4 and 5.

| | Killed | Cut off |
| --- | --- | --- |
| Before 7dcc2dd | 2.19, 1.82, 2.28 | 2.32, 2.02, 2.30 |
| 72154f7 | 2.23, 1.93, 2.26 | 2.44, 1.96, 2.49 |

The shared list changes none of that test's figures on seeds 3 to 6. So its network is too small to show the crowding above.

## What went wrong

- Beacons were drawn from all entries but the user's own. A network that feigned enough moves could so find the second entry, as the only one that never came up.
- A circuit that was open as the device moved went to the second entry if it suited neither new stand-in. It now takes another from the list, which holds the one that its path was drawn for.
- A beacon is kept for ten minutes, and in a small network it can be the stand-in. When that died, the client asked it whether the network worked, and a move took 12 s.
- A new port on the same network counted as a new visit, and so dropped the stand-ins just as the client was finding one. Behind a firewall that passes only port 443,
  the slowest of 20 first messages took 41 s. It now takes 12 s in three runs, against 15 and 21 s before stand-ins (`bench/networks/port-443.sh`).

## An entry that serves only probes

An entry knows every authority's address, so no default can hide the service probes from it. Sending them through a relay would not help, since relays' addresses are public too.
What can be removed is the gain. Its users' own circuits are probes that it cannot recognise, and each stall in a row now doubles the terms that they begin elsewhere, from 8 to 128.
Such an entry is given at most 5 of a user's first 250 terms, where the old rule gave it one in nine (`TestAnEntryThatServesOnlyProbesIsGivenFewTerms`).
It keeps its weight and sees its users' addresses, as it would if it served them.

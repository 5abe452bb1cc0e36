# Following changes of authorities

**Problem.** A network file named the authorities once and for all. A header needs three of four known signers, so after
two replacements a client with the file that its app shipped with refused every consensus, and the library could not fetch another.
Relays needed a new file and a restart before a new authority could measure them.

**Options.** Only the last was built. The others were rejected on paper, for the failures given.

| design | trouble |
| --- | --- |
| Each consensus lists its successor's signers | A client that was away needs every document in which they changed, at 474 kB each, and authorities keep only 96. |
| Votes carry a signature of the roster that they ask for | A quorum's signatures then exist for a roster that the agreed bundle may never adopt. |
| Handovers fetched apart from the consensus | A second request, a second saved file and a second cache at entries, and an entry cannot check the links from before its own file. |
| Handovers inside each document | chosen |

Inside the document, the chain needs no new request or storage, and the newest signatures cover all of it. With four authorities a
handover is about 500 bytes. A difference repeats none that its base has: with a replacement in each of 40 epochs, every
difference stays under 800 bytes (`TestTheShippedNetworkFileFollowsEveryChangeOfAuthorities`).

**Who signs.** New members used to sign the very document whose vote brought them in, so the old quorum never signed anything that
named them. Now the outgoing members sign that document and the handover in one ballot, and the new ones take over at the next step.

**Two traps.**

- Successive rosters share a quorum, so an old handover can verify under a newer network file, and lead back to retired keys.
  A file therefore carries an epoch, and only later handovers count.
- Charters may give one authority different addresses, as when authorities meet over a private line. A signed address that always won
  would have cut relays off. It wins only for a new member, or once it has replaced an earlier one.

**What remains.** Whoever collects a quorum of the keys in an old file can mislead a client that has not yet caught up.
A relay that was off while every authority that it knew went away asks entries, as a client does. It needs a new file only if those have all gone too.

`bench/authorities.sh replace` replaces all four authorities under eight running relays, and then sends with the first network file.

# Authorities that all lose their disks can sign a second history

Status: open, only for what no program can tell

**Found by** the model that listed the known bugs, in the threat model.

**How it showed.** Every authority started with its key and an empty disk, and no relay showed it a signed consensus. They then signed other documents for epochs that they had signed before.

**Cause.** An empty disk looked like that of a network which is being founded, and [only the relays knew better](../../docs/authorities.md#losing-more-than-f-disks).

**Fix.** A founding needs proof that the key is new. `init` writes a file that names a key which it has just made, and the authority removes it at its first agreement. A lost disk or a restored key has no such file.

**Wrong guess.** We had thought of a file which says that the key has signed, and dropped it because it would be lost with the disk. A file that says the opposite can be lost safely, and adds no step to a founding.

**Tests.** `TestAuthoritiesThatAllLoseTheirDisksSignNoSecondHistory` and `TestARestoredKeyFoundsANetworkOnlyOnItsOperatorsWord`.

**Cost.** A key that was moved before the founding, or that an earlier release made, founds a network only with `--trust-disk`. An authority that cannot write to its own folder warns, and is protected only once its operator has removed the file.

**Copies of that file.** A folder that was backed up between `init` and the founding could found a network again for ever. The file now holds its date, and counts only for an authority that starts within three days of it. One that keeps running may wait for the others for any time.
`TestAnOldCopyFromBeforeTheFoundingFoundsNothing` fails without that. A later founding needs `--trust-disk`, as the authority says. A shorter life would make that flag a habit.

**Second fix.** Three things still let old folders sign again, and each now has a rule.

| What went unseen | Rule | Test |
| --- | --- | --- |
| Relays that had lost their state vouched for any disk. | A relay vouches only with a header that is at most two epochs and a minute behind the disk's. | `TestOnlyRelaysThatFollowedTheConsensusVouchForADisk`, `TestOldFoldersSignNoSecondHistory` |
| The relays' folders went back too. | The authority notes its epoch in memory and in the user's settings, as [an inbox does](../holds.md). A note that is ahead stops it, like a newer header. | `TestOldFoldersSignNoSecondHistory` |
| A fresh copy from before the founding. | `init` anchors its folder, and a copy founds nothing. | `TestFreshCopiesFromBeforeTheFoundingSignNoSecondHistory` |

`authority resume` replaces `--trust-disk`, which could be left in a unit file. It is an order to the running process, so no file holds it.

**Options that lost.** Voting only with a note in memory would need operators after every power cut that takes a quorum.
Letting a note that matches the disk vouch for it looked free, but a key that has run on another machine meanwhile leaves just such a note.

**Its cost.** `resume` is needed for a founding from a copied folder, and if all authorities restart while most relays have no consensus.
That would include a restart just after the founding, before the relays have fetched one. So in those first epochs, relays that remember nothing do vouch for an authority that has its notes.

**The two histories.** In one, the power fails everywhere just after snapshots of the authorities' and the relays' whole machines, and the network must come back by itself.
In the other, more epochs are signed, and then all those machines go back to the snapshots. Every byte is the same, and memory is empty. Only the clock differs, as it does after any outage.
Snapshots from before the founding count for three days. `TestKnownBugSecondHistory` shows it with those.

**The two histories, checked** by the tester of the operator's side, a model. It holds: a client may have a later consensus, but none need connect before the authorities must sign, and the first history's network would never come back if they waited for one.

**What a user can still meet.** If the machines of the authorities and of the relays that they hear all go back to snapshots, the authorities sign a second history. Back up only the key.

# Authorities that all lose their disks can sign a second history

Status: partly fixed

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
In the other, more epochs are signed, and then all those machines go back to the snapshots. Every byte is the same, and memory is empty.
We had called that impossible to mend. The model that listed the known bugs saw that the clock differs, and that the authorities need not know which history they are in.

**Third fix.** After a gap of a whole epoch and at least five minutes, the next document leaves out two numbers for each epoch since its parent began. No forgotten history can have reached that number.
One for each epoch was not enough, since a second return to the same snapshot then met the first's numbers.

The first plan changed only the authorities, since released readers take a higher number as if they had missed some epochs. That made every ordinary outage of the authorities worse.
A relay put the document into force without warning or grace, and refused clients whose entries had not fetched it. After an outage, relays' fetches are up to 11 minutes apart.
We played this on the seventh release's trackers in virtual time, with 40 relays, 100 clients, hourly epochs and four hours without a quorum. Each run had 4,000 builds in the next 20 minutes.

| The next document | Builds that waited over 10 s, in three runs | Longest wait |
| --- | --- | --- |
| has the next number | 0, 0, 0 | 10 ms |
| skips, and is announced as usual | 149, 116, 118 | 7 minutes, and a new relay waits as long |
| skips, and starts at once | 108, 92, 92 | 5 minutes |
| skips, and relays take it as its parent's child | 1, 4, 1 | 62 s |
| the same, and entries keep it from clients until it starts | 0, 0, 0 | 10 ms |

So the last is the rule, and skipping is a feature that waits until relays with 80% of the weight have it. Upgraded readers check the growth limit across the skip.
The first runs showed no waits at all, because their clients had no entries in their network files and asked the authorities.

On real processes, four authorities of the seventh release were upgraded one at a time, beside nine relays. Five minutes after a snapshot, all their folders went back and their notes were deleted.
With released relays the feature stayed off, and the authorities signed epochs 10 to 14 again. With upgraded relays, the first history ended at epoch 63, the second went from 10 to past 110, and no number was signed twice.
Three relays that went back to the seventh release followed it too, and clients of both releases had their messages saved within 0.5 s.

**Its tests.** `TestMachinesThatAllGoBackAfterALongGapSignNoNumberTwice`, `TestHistoriesFromOneSnapshotShareNoNumber`, `TestAnEpochWhoseNumberSkipsStartsLikeAnyOther` and `TestADrawOfTheSeedBeginsAgainAfterASkip` each fail without their part of the fix.

**Its cost.** Every long outage now skips numbers, so a script cannot count on finding the epoch before. The network page and the archive lose that many epochs of their history.
Clients fetch that document when it starts, and not ahead. Relays that are not upgraded refuse the old epoch at once, and released readers do not check the growth limit across the skip.
A draw of the seed of stand-ins begins again. An entry that misses the skipping document seems to have been away for twice the gap, so after an outage of 12 hours the authorities may misjudge where its clients are.

**Fourth fix.** Fresh snapshots still repeated numbers. But a disk that goes back without its notes needs a reboot, and the machine knows when it booted. Whatever it has forgotten was signed before then.
So an authority whose machine booted after a vote was due casts no ballot until the next number skips, and until an epoch and a quarter have passed since the boot, which passes a forgotten skip too. A reboot between two votes costs nothing, and nor does one that the others' quorum outlasts.
Likewise the file that lets a key found a network counts only until the next boot.

| Option | Why it lost |
| --- | --- |
| Hold the authorities after each such power cut. | The operators know no more than the rule does, and the network would not come back by itself. |
| Skip at once after a reboot. | It needs new rules for the ledger, and two boots from one snapshot within an epoch would pick the same number. |
| Go by the missing note in memory. | It does not say when the machine booted, so every rolling reboot would cost a skip. |

**Its tests.** `TestMachinesThatAllBootFromFreshSnapshotsSignNoNumberTwice`, `TestOperatorsEndTheWaitAfterAPowerCut` and `TestSnapshotsFromBeforeTheFoundingFoundNothing`.

**Its cost.** If more than f authorities are down while a vote is due, and reboot, the next consensus comes an epoch and a quarter after the boot, and at least an epoch, or five minutes, late. The old one serves meanwhile, and `authority resume` ends the wait. A founding after a reboot needs that command too. Only Linux is asked when it booted.

**Fifth fix.** A machine that goes back with its memory does not boot, but its clock is then set forward over what it has forgotten. So a jump of five seconds or more against the clock that only counts is now treated as a boot (`TestAuthoritiesWhoseClocksJumpOverAVoteSkipWhatTheyMayHaveSigned`).
It has the same cost, if more than f authorities' clocks jump over a vote, as when their machines are suspended. No real virtual machine was put back.

**Tried, and not kept.** Some hypervisors move both clocks on, and the return then looks like any pause or restart of the process. So we had every authority wait that had started since a vote was due. Twelve of the authorities' tests then timed out, among them `TestEpochsGoOnWithOneAuthority` and `TestAgreementResumesAfterAQuorumIsLost`.
Each restart across a vote became an outage of that authority for two epochs or five minutes, so one authority that was down beside one that had restarted stopped the consensus. That breaks the promise that f may fail.

**What a user can still meet.** Back up only the key.

- The chain still forks. Weights, members and destinations go back to the snapshot's, and a weight may be over 1.25 times that of the forgotten history. That history may have lowered any weight to any level, so no weights are safe for both.
- Numbers repeat if machines go back with their memory, and so without a boot, within two epochs or about five minutes of the snapshot, or within three epochs of a skip (`TestKnownBugSecondHistory`). That needs both of their clocks to move on together, as in a pause, or a vote before the clock is put right.
- They may repeat if the clocks go back too, if the forgotten history had much shorter epochs or several skips, if the snapshots caught a vote under way, or while the feature is off.

# A quorum that is cut off with some relays unlists the others

Status: open, only for what no program can tell

**Found by** the work on [outage-unlists-everyone](outage-unlists-everyone.md), as a lead. The tester of the fixes to the operator's tools showed it on real processes (the script break-operator/05).
Three of four authorities heard each other and one relay for 50 s, and signed four epochs that listed 1 of 7 running relays.

**Cause.** One relay and a quorum that answered were taken for proof that the others were dead.

**Fix.** A relay is blamed only once half of the listed capacity, or every other relay, has answered since it fell silent, or after 24 times the usual wait. That is two hours with hourly epochs.
In the script, all seven relays now stay listed, at their weights.

**Wrong guess.** At first the wait held only while some authority was silent too. But authorities that share a provider can hear each other and a relay there, and no other, and they then unlisted the rest at once.
Dropping that condition made the code shorter. It would also have kept a dead relay that holds most of a small network's capacity, so a relay that alone is silent is not waited for.

**Tests.** `TestADeadRelayIsNotWaitedForWhileMostAnswer`, `TestARelayThatAloneIsSilentIsNotWaitedForHoweverLarge`.

**Cost.** If most of the capacity really dies at once, it stays listed for those two hours, and clients must draw past it. One dead relay stays listed until half of the others have been tried, which takes about as long as the usual wait.

**An attempt in code.** We blamed no relay, however long, while any other listed one had not answered since it fell silent. That covers cuts of any size and length, and the expected failure then passed.
But relays that died together stayed listed for good, since each excused the others. `TestRelaysThatAreReallyGoneAreUnlistedUntilTheyReturn` failed, and so did both cases of the test of the wait. It was undone.

**Not built.** Waiting without a limit only while an authority is silent too would pass the test as well. It does nothing where all the authorities are on one side, and one authority that is down or lies could then keep most of a dead network listed.

**The argument, checked** by a model that did not write it. It holds for a cut that nothing crosses. It does not hold where only the authorities' own routes have failed, and a relay that they still hear can reach the others: the two histories then differ, but nobody asks.

**Second fix.** An authority hails each silent witness through an entry that answers. The hail is a circuit whose exit is no exit, which a running relay of any release refuses under its seal.
Once two witnesses with a fifth of the witnesses' capacity answer only so, it keeps every relay that answers a hail, and records no drills or service probes.
On real processes, four authorities lost their routes to six of seven relays, and in another run to three. All seven stayed listed, and a message was saved. Epochs lasted 5 s, so the three lost a quarter of their capacity before the cut was known.
The tests are `TestRelaysBeyondFailedRoutesKeepTheirPlaces` and `TestOnlyARelayThatRunsAnswersAHail`.

**Its cost.** During such a cut no newcomer is measured, and no capacity follows its line. A relay beyond it gets each consensus late, [from entries](bridge-keeps-an-old-consensus.md).

**Third fix.** The wait for a silent majority has no limit, and ends only with `authority forget-silent`. Every listed relay that answers a hail stays listed.
The tests are `TestACutOffQuorumKeepsTheOthersListedUntilItsOperatorsGiveThemUp` and `TestRelaysBeyondFailedRoutesKeepTheirPlaces`. More than f of a quorum need this release for it.

The plan was to freeze the weight of each such relay. The simulator refuted that. In `TestIdentitiesThatHideInTurnsCountOnce`, half of a line's identities prove it while the other half hide.

| A relay that answers only a hail | Turns of 1 epoch: mean and best gain | Of 4 | Of 12 |
| --- | --- | --- | --- |
| keeps its capacity | 1.79, 2.04 | 1.78, 2.06 | 1.64, 2.07 |
| keeps it only if it is a witness, and otherwise misses its drills | 0.28, 0.47 | 0.30, 0.59 | 0.43, 1.33 |

So the second is the rule. It gives a cheat nothing new, since one could always answer handshakes and ignore drills.

**The third fix's cost.** If most relays really die, clients draw past them until the operators act. `authority status` says so.
A relay that is no witness, beyond a small cut, falls to the least capacity after five drills. If it is an entry, it also fails its service probes. Its users then left it for good, which is [a bug of its own](cut-off-entry-loses-its-users.md).
A newcomer's weight can still grow towards what it had proved before the cut, since stopping that needs new rules for weights.

**The two histories.** In one, relays with at most half of the capacity have died. In the other they run beyond a cut that nothing crosses.
The authorities and every entry that they reach hear the same in both, and dead relays must be unlisted without an operator. `TestKnownBugCutOffQuorumUnlists` shows it.

**The two histories, checked** by the tester of the operator's side, a model. It holds: no packet from the far side arrives in either history, a dead relay must be unlisted, and a live one should stay.

**Checked again** by a model that wrote none of this. It holds, since a wait of any length only moves the wrong answer from the live relays to the dead ones.

**What a user can still meet.** Relays beyond a cut that nothing crosses look dead, and are unlisted until it ends if they have at most half of the capacity.

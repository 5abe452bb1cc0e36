# A quorum that is cut off with some relays unlists the others

Status: partly fixed

**Found by** the work on [outage-unlists-everyone](bug-outage-unlists-everyone.md), as a lead. The tester of the fixes to the operator's tools showed it on real processes (the script break-operator/05).
Three of four authorities heard each other and one relay for 50 s, and signed four epochs that listed 1 of 7 running relays.

**Cause.** One relay and a quorum that answered were taken for proof that the others were dead.

**Fix.** A relay is blamed only once half of the listed capacity, or every other relay, has answered since it fell silent, or after 24 times the usual wait. That is two hours with hourly epochs.
In the script, all seven relays now stay listed, at their weights.

**Wrong guess.** At first the wait held only while some authority was silent too. But authorities that share a provider can hear each other and a relay there, and no other, and they then unlisted the rest at once.
Dropping that condition made the code shorter. It would also have kept a dead relay that holds most of a small network's capacity, so a relay that alone is silent is not waited for.

**Tests.** `TestACutOffQuorumKeepsTheOthersListedForAWhile`, `TestADeadRelayIsNotWaitedForWhileMostAnswer`, `TestARelayThatAloneIsSilentIsNotWaitedForHoweverLarge`.

**Cost.** If most of the capacity really dies at once, it stays listed for those two hours, and clients must draw past it. One dead relay stays listed until half of the others have been tried, which takes about as long as the usual wait.

**Still open.** Where the second fix, below, does not apply, the others are still unlisted if the cut lasts longer, or if the quorum hears half of the capacity. They are listed again at the first vote after the cut. So host no quorum of the authorities with one provider.
They are unlisted too unless more than f of the quorum have this fix: a second tester saw all seven stay with one authority of fde07fa among the three, and six go with two.
No fix for all cuts is possible. In one history the relays have died, and in the other they are beyond a cut. The quorum hears the same in both, and in the first it must unlist them in the end, or clients would keep drawing dead relays.
`TestKnownBugCutOffQuorumUnlists` shows a cut that outlasts the wait.

**An attempt in code.** We blamed no relay, however long, while any other listed one had not answered since it fell silent. That covers both open cases, and the test above then passed.
But relays that died together stayed listed for good, since each excused the others. `TestRelaysThatAreReallyGoneAreUnlistedUntilTheyReturn` failed, and so did both cases of `TestACutOffQuorumKeepsTheOthersListedForAWhile`. It was undone.

**Not built.** Waiting without a limit only while an authority is silent too would pass the test as well. It does nothing where all the authorities are on one side, and one authority that is down or lies could then keep most of a dead network listed.

**The argument, checked** by a model that did not write it. It holds for a cut that nothing crosses. It does not hold where only the authorities' own routes have failed, and a relay that they still hear can reach the others: the two histories then differ, but nobody asks.

**Second fix.** An authority hails each silent witness through an entry that answers. The hail is a circuit whose exit is no exit, which a running relay of any release refuses under its seal.
Once two witnesses with a fifth of the witnesses' capacity answer only so, it keeps every relay that answers a hail, and records no drills or service probes.
On real processes, four authorities lost their routes to six of seven relays, and in another run to three. All seven stayed listed, and a message was saved. Epochs lasted 5 s, so the three lost a quarter of their capacity before the cut was known.
The tests are `TestRelaysBeyondFailedRoutesKeepTheirPlaces` and `TestOnlyARelayThatRunsAnswersAHail`.

**Why not every relay that answers a hail.** Listed but silent in drills, it would fall to the least capacity, and its users would leave it for good, which is worse than being unlisted.
If it kept its capacity instead, a cheat could prove one line under many identities in turn, and hide each. So only witnesses can show a failure, and then all capacities stand still.

**Its cost.** During such a cut no newcomer is measured, and no capacity follows its line. A relay beyond it gets each consensus late, [from entries](bug-bridge-keeps-an-old-consensus.md).
A small cut, a cut that nothing crosses, and a quorum that hears no entry are as before.

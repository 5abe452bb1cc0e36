# A quorum that is cut off with some relays unlists the others

Status: partly fixed

**Found by** the work on [outage-unlists-everyone](bug-outage-unlists-everyone.md), as a lead. The tester of the fixes to the operator's tools showed it on real processes (the script break-operator/05).
Three of four authorities heard each other and one relay for 50 s, and signed four epochs that listed 1 of 7 running relays.

**Cause.** One relay and a quorum that answered were taken for proof that the others were dead.

**Fix.** While any authority is silent, a relay is blamed only once half of the listed capacity has answered since it fell silent, or after 24 times the usual wait. That is two hours with hourly epochs.
In the script, all seven relays now stay listed, at their weights.

**Tests.** `TestACutOffQuorumKeepsTheOthersListedForAWhile`, `TestADeadRelayIsNotWaitedForWhileMostAnswer`.

**Cost.** If most of the capacity really dies while an authority is down, it stays listed for those two hours. While an authority is down, one dead relay stays listed until half of the others have been tried, which can take ten minutes more.

**Still open.** The others are still unlisted if the cut lasts longer, if the quorum hears every authority, or if it hears half of the capacity. They are listed again at the first vote after the cut. So host no quorum of the authorities with one provider.
They are unlisted too unless more than f of the quorum have this fix: a second tester saw all seven stay with one authority of fde07fa among the three, and six go with two.
No fix for all cuts is possible. In one history the relays have died, and in the other they are beyond a cut. The quorum hears the same in both, and in the first it must unlist them in the end, or clients would keep drawing dead relays.
An earlier argument went from there to no fix at all, but it says nothing of how soon. The wait could cover a quorum that hears every authority too, at the cost of delaying every network's recovery from the death of most relays. That was not tried.
`TestKnownBugCutOffQuorumUnlists` shows that case.

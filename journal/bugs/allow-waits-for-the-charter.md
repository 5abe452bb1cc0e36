# A change of destinations waited while the charter was being changed

Status: fixed

**Found by** the tester of the network, a model, by reading.

**How it showed.** Two of four authorities had restarted with new witnesses. All four then allowed a destination, or disallowed one, and nothing changed until a third had the new witnesses.
A destination that only two had allowed held up every other change in the same way.

**Cause.** A vote names the whole charter, and only one that a quorum named came into force.

**Fix.** If no charter has a quorum, each destination that a quorum names is added, and each that a quorum leaves out is removed. `allow` and `disallow` count the authorities that vote for their change.

**Not built.** Voting for the destinations first needs no new rules, but two upgraded authorities and two others would then never agree on a charter that changes both.

**Tests.** `TestEachDestinationChangesByItsOwnQuorum` and `TestADisallowHoldsWhileTheChartersDiffer`.

**Cost.** These are rules 6, which need a quorum of upgraded authorities. A vote names them only after one has failed to change a destination, which costs such a change an epoch, so that an authority of an earlier release does not stop for good.
On real processes, one of cc7f4c5d beside three others logged that it should be upgraded at each such vote, caught up, and later made a quorum with two of them.
If another authority fails during that very vote, the epochs wait until it returns, or until the old one is upgraded.

**A wrong step.** At first every vote for other destinations named the new rules. The tester of these fixes, a model, showed that an ordinary `allow` and one fault then stopped the epochs beside an authority of cc7f4c5d. Votes then named them only when needed, until [accounts](../accounts.md) made every vote name later rules.

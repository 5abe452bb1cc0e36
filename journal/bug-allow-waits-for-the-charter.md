# A change of destinations waits while the charter is being changed

Status: open

**Found by** the tester of the network, a model, by reading.

**How it shows.** Two of four authorities have restarted with new witnesses. All four then allow a destination, or disallow one, and nothing changes until a third has the new witnesses.

**Cause.** A vote names the whole charter, and only one that a quorum names comes into force.

**Fix left to try.** If no charter has a quorum, take the destinations that a quorum names. That changes how a document is made of votes, so it takes a new number for the rules, and an authority of an earlier release would stop once the other three had upgraded.
Voting for the destinations first needs no new rules, but two upgraded authorities and two others would then never agree on a charter that changes both.

**Test.** `TestKnownBugAllowWaitsForTheCharter`.

# New tokens name only a machine that was replaced

Status: fixed

**Found by** the tester of the operator's recipes, a model.

**How it showed.** After the first peer was replaced at a new address, each new token named only the old one, and its reporter was refused.

**Cause.** The peers were taken for private whenever `address` named none of them.

**Fix.** A token names every peer, and leaves out only private IP addresses behind a public host that is no peer.

**Test.** `TestATokenNamesEveryPeerThatReportersCanReach`, one of whose cases had demanded the bug.

**Cost.** A token can hold a peer's private name, which its reporter tries in vain if the first place fails.

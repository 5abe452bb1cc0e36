# An inbox that first started on two releases stopped serving

Status: fixed

**Found by** the tester of the fixes to the store's calls, a model. One of three empty machines ran the earlier release. Sources got receipts, and then its replicas were foreign and two shards had no leader.

**Cause.** A new leader [drew an origin](earlier-store-overwrites-a-new-one.md), and the earlier release takes one only from a snapshot.

**Fix.** An empty replica takes the origin of such a peer, unless the third has a log. All three greet each other before the first election.

That covered only the first start. The tester of this fix, a model, replaced a machine with one on the earlier release. A young shard filled it from the log, so it kept its own origin, and its next greeting made it foreign.
A leader now sends such a peer nothing from the start of its log. It cuts the log, and fills the peer by a snapshot.

**Test.** `TestAStoreBeginsWithTheOriginOfAnEarlierReleasesEmptyReplica`, `TestAReplacementOnTheEarlierReleaseIsFilledOnlyByASnapshot`.

**Cost.** A store that first starts on two releases counts as one that the earlier release began. A replacement on that release waits 3 s longer for a young shard.

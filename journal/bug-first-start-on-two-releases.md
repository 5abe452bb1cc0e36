# An inbox that first started on two releases stopped serving

Status: fixed

**Found by** the tester of the fixes to the store's calls, a model. One of three empty machines ran the earlier release. Sources got receipts, and then its replicas were foreign and two shards had no leader.

**Cause.** A new leader [drew an origin](bug-earlier-store-overwrites-a-new-one.md), and the earlier release takes one only from a snapshot.

**Fix.** An empty replica takes the origin of such a peer, unless the third has a log. All three greet each other before the first election.

**Test.** `TestAStoreBeginsWithTheOriginOfAnEarlierReleasesEmptyReplica`.

**Cost.** Such a store counts as one that the earlier release began.

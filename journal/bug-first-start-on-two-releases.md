# An inbox that first started on two releases stopped serving

Status: partly fixed

**Found by** the tester of the fixes to the store's calls, a model. One of three empty machines ran the earlier release. Sources got receipts, and then its replicas were foreign and two shards had no leader.

**Cause.** A new leader [drew an origin](bug-earlier-store-overwrites-a-new-one.md), and the earlier release takes one only from a snapshot.

**Fix.** An empty replica takes the origin of such a peer, unless the third has a log. All three greet each other before the first election.

**What is left.** That covers only the first start. The tester of this fix, a model, replaced a machine of an inbox that this release began with one on the earlier release. A young shard fills it from the log, so it keeps its own origin, and `status` calls it current.
Its next greeting makes it foreign, so shards gave no receipts once another machine stopped. It needs an upgrade and a refill. No loss was seen, but by reading two such replacements could outvote the only current replica.
A leader could refuse such a peer, or send it a snapshot. Neither has been tried.

**Test.** `TestAStoreBeginsWithTheOriginOfAnEarlierReleasesEmptyReplica`. `TestKnownBugAReplacementOnTheEarlierReleaseTurnsForeign` shows what is left, with a replica that plays the earlier release.

**Cost.** Such a store counts as one that the earlier release began.

# An upgrade made sound replicas foreign, and an old disk then won

Status: fixed

**Found by** the tester of the fixes to restores and replicas, a model. One machine was away during an upgrade, and another went back to its disk from before it. Those two served without ten saved messages, and called the only sound replica foreign. A refill in mid-upgrade made two sound replicas foreign.

**Cause.** [The first fix for two stores with one origin](earlier-store-overwrites-a-new-one.md) had each replica draw a founder at its first start after the upgrade. So one place could have two, and a peer believed whichever it heard first.

**Fix.** That is undone, and an upgrade changes nothing that says which store a disk holds.
Reading showed a second fault. The earlier release's empty replica takes the origin of a grown or restored store without greeting anew, so an upgraded peer ignored it once it led. That peer now asks for a new greeting.

**Test.** `TestADiskFromBeforeTheUpgradeCatchesUpAndOutvotesNobody`, `TestALeaderThatGreetedAsAnEarlierReleasesEmptyReplicaIsFollowed`.

**Cost.** Two stores that the earlier release began are told apart only by their logs.

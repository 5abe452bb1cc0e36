# Shards confirmed replies until a hold had spread to them

Status: fixed

**Found by** a model that tested the fixes on real processes.

**How it showed.** Three machines started on snapshots of their disks, after which one shard of 24 had been written. The other shards confirmed 17 to 26 replies in their first 0.8 s. The operator put the latest disks back, and those replies were gone.

**Cause.** Only a shard that has been written since can tell that it is old. The others served as soon as they had a leader, and were held only once that one had a leader too.

**Fix.** After its start, a machine takes no call to the shards that it leads until it has asked every shard for its hold, and spread any. Those questions themselves pass, so no two shards wait for each other.
We did not go by the machine's own replicas, since it may hold none of the shard that has the evidence.

**Cost.** After a restart of all machines, each shard waits for the last one's election. Beside a shard that has stopped, the first shards that a restarted machine leads wait for 5 s.

**Limits.** That wait ends after 5 s, so that one stopped shard stops no others. If the only shard with evidence lacks a leader for longer, [the others serve](stopped-shard-keeps-its-evidence.md).
A shard also writes as it opens, which counts as a sync. So the latest store may still be held as gone back when it is put back.

**Test.** `TestAShardTakesNoCallUntilTheOthersHaveToldOfTheirHolds`.

# Replicas that had lost their only shard began it anew

Status: fixed

**Found by** the tester of the fixes to restores and replicas, a model. With `shards = 1` and `store/replica` gone on all three machines, the inbox was empty and said "all current".

**Cause.** The first start's `MAY-BEGIN-EMPTY` was never removed, and with one shard it lies outside that folder.

**Fix.** A replica removes it as soon as it knows a leader.

**Test.** `TestReplicasDoNotBeginTheirOnlyShardAnew`.

**Cost.** None.

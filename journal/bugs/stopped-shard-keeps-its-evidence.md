# Shards serve while the only one that can tell their age has no leader

Status: open

**Found by** the model that mended [the usual case](shards-serve-before-a-hold.md).

**How it shows.** Every machine starts on a snapshot so recent that some shards have not been written since. If all that have been written then lack a leader for over 5 s, the others confirm writes until one has. Putting the latest disks back loses those.

**Why it is left.** A longer wait would let any stopped shard stop the others after a restart. A machine could go on waiting only while one of its own replicas has such evidence, which was not built.

**Test.** `TestKnownBugAStoppedShardKeepsItsEvidence`.

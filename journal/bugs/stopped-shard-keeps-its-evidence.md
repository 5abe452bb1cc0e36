# Shards serve while the only one that can tell their age has no leader

Status: open

**Found by** the model that mended [the usual case](shards-serve-before-a-hold.md).

**How it shows.** Every machine starts on a snapshot so recent that some shards have not been written since. If all that have been written then lack a leader for over 5 s, the others confirm writes until one has. Putting the latest disks back loses those.

A model that tested the replicas found a second way, with five machines. While the first shard has no leader, `presentHolds` returns nothing, so another shard's hold does not spread. Some 250 replies were confirmed in 20 s, and lost.
With another shard stopped, one or two slip through as both waits of 5 s end. A newly held shard's leader could tell the others itself. That has had no attempt, and has no test yet.

**Why it is left.** A longer wait would let any stopped shard stop the others after a restart. A machine could go on waiting only while one of its own replicas has such evidence, which was not built.

**Test.** `TestKnownBugAStoppedShardKeepsItsEvidence`.

# A kill during a start stopped shards that did without a machine

Status: fixed

**Found by** a model that tested the replicas on real processes.

**How it showed.** One of three machines was dead. Another's process was killed as it started, and each shard that it was just opening waited for an operator. That took two to six tries.

**Cause.** A start draws a new number for its process, rewrites the log with it, and only then saved the token. A kill in between left a token that did not fit the log, so the disk counted as old.

**Fix.** Half of the new number is now a checksum of the last sync that the start found, and the token is saved first. A token with no sync of its own fits both that log and the rewritten one.
To keep the old number would have been simpler, but two runs from one old disk could then reach the same count of syncs.

**Cost.** A start writes the token once more. An old disk passes once in 2^32 times if it comes just after such a kill.

**Tests.** `TestAPairOutlastsKillsAtEachStepOfAStart`, `TestAKillInAStartLetsNoOldDiskPass` and `TestSimulatedStormsWithKillsInStarts`. Real processes served after each of 40 such kills.

# Healing filled every surviving disk

Status: fixed

**Found by** a model that tested the replicas on real processes.

**How it showed.** Four machines had disks that were 76% full, and one died. Each survivor began two copies, all three disks filled within seconds, and no shard saved anything any more.

**Cause.** The planner asked only whether a disk was over 80% full at that moment, and never for a copy's size.

**Fix.** A move of any kind [begins only if its copy fits](../healing-by-seat.md#where-a-copy-may-go), together with all that the machine is still receiving. The sizes come from the machines' own reports, so a shard that is down no longer makes a large disk count as full.

**Cost.** A copy that would take a disk past 80%, or to within 300 MB of its `reserve`, now waits although it might just have fitted. Its shard has two copies meanwhile, and `status` says so. While only the previous release holds a shard, its size is taken to be that of the largest.

**Test.** `TestHealingBeginsOnlyTheCopiesThatFit`.

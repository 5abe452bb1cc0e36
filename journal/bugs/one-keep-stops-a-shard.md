# One `Keep` of many replies stops its stream for good, and stalls its shard

Status: fixed

**Found by** a model that tested the inbox at its limits.

**How it showed.** An app kept 400,000 replies with `erase` in one call. The commit had 37 MB, and replicas take 32 MiB. Each new connection brought the same `Keep`, and failed every call that shared its commit, so other sources waited up to 89 s.

**Cause.** The erasing had no bound, and its operation no weight. Tiny messages and replies weighed only their bodies too, so enough of them could make such a commit. And only damage made a lane split a group.

**Fix.** A `Keep` is recorded at once, and erases at most 8,192 replies, or none in a commit that is already large. A row says where the next sweep goes on. A message weighs at least 64 bytes, and a reply 256.
A group that is still too large, or meets a record that it cannot read, is halved until the call at fault fails alone.

**Cost.** The rest of a large `Keep` is erased from the next sweep on, which comes within about 10 s. The row is in a new table, which an earlier release ignores, so the format stays.

**Tests.** `TestKeepsOfAnySizeAreRecordedAtOnceAndErasedInSteps`, `TestTinyMessagesAndRepliesHaveAWeight` and `TestAnOperationThatFailsTakesNoOtherWithIt`.

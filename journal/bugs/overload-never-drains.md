# A replicated inbox never recovers from 40 s of overload

Status: fixed

**Found by** a model that tested the inbox at its limits. [A run on many machines](../one-service.md) had shown the same, and the fix after it was not enough.

**How it showed.** 8,000 sources offered 150,000 messages a second for 40 s. Receipts fell to 30 a second and stayed there, with 796,000 messages waiting and 44,000 connections open. The service read nothing.

**Cause.** A hello waited behind seconds of messages, so its source connected again and brought them once more. A reader that waited for memory could not see that its source had left, so the queues came to hold only the work of dead connections. Receipts also waited behind replies.

**Fix.** Chat that a shard cannot take at once waits in [a line](../lines.md), which hellos pass and which drops a source that leaves. The service gets more deletions in a commit that sources have filled, and a machine's shards share the time for erasing.
The same load now gets 45,000 receipts a second for a minute, while the service reads 15,000. Its backlog drains in 18 s, on about one connection a source.

**Cost.** A replicated store of over about 50 MB on each machine erases deleted texts later while it is busy, since it now rests twenty times as long as all its shards took. A source that hangs up while it waits in line must send its messages again.

**Tests.** `TestALineKeepsAShardBusyAndItsQueueShort`, `TestAWelcomeWaitsForNoMemory`, `TestAReceiptPassesRepliesThatWaitForMemory` and `TestASourceThatLeavesTheLineCostsNothingMore`.
`TestABacklogIsCutIntoPortions` replaces the two tests of the earlier portions, which have gone.

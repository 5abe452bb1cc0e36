# A stale token let an old disk vote

Status: fixed

**Found by** the tester of the replicated inbox, a model. A machine ran under its unit and then by hand, with another folder for its token. Its disk was put back, the unit's token still suited that, and a confirmed message was lost. We had already admitted the same of a virtual machine that is restored with its memory, and of two processes under one name.

**Cause.** A token shows only that a disk suits one memory.

**Fix.** A replica gives each peer a random pass, and a new one four times a second. The peer keeps the last with its own token, and echoes it in each greeting. A replica that is shown a pass which it did not give waits for both peers, as after a reboot.
It ends any such wait only once both hold a pass of its own, so either can expose the process before it.

One folder for all tokens would have mended only this case. A count of syncs would not do either, since a copy that restarts reaches the same count.

**Test.** `TestAReplicaThatHasGoneBackWithItsMemoryWaits`, `TestAReplicaJoinsOnlyOnceBothPeersHoldItsPass`.

**Cost.** Sixteen bytes in a report, and about twenty small writes to memory a second for each replica. A start without a token takes a few more round trips. A peer of the earlier release keeps no passes.

# A confirmed write that the disk dropped could pass for a torn one

Status: partly fixed

**Found by** the model that listed the known bugs, by reading.

**How it showed.** If the disk dropped a write that it had confirmed, and the power failed within 100 ms, the store opened silently without a message that it had called saved. And a sector that a power cut garbled stopped the start, even in a write that nobody had been told of.

**Cause.** To [save a sync](../bodies.md#one-sync), `WITNESS` was allowed to lag behind the log. So its length did not say what had been acknowledged.

**Fix.** Every commit syncs `WITNESS` before it returns, and whatever lies beyond its length is ignored. The file of an earlier release may lag, and is judged as before.
A disk that drops both writes leaves exactly an earlier store, which no store can notice. A garbled sector that also holds the end of a confirmed write is real damage, and still stops the start.

**Tests.** `TestAWriteThatTheDiskDroppedBeforeAPowerCutIsNoticed`, which no longer waits before it cuts the power, and `TestAnUnconfirmedWriteThatAPowerCutGarblesStopsNoStart`.

**Cost.** A commit of a lone store makes two syncs in place of one, or three in place of two if it has pieces.

**What stays.** `TestKnownBugBothDroppedWritesGoUnnoticed` shows the disk that drops both writes. The sources are told as they connect, as after a restore, but the operator is not.
No fix is left to try. Each byte on that disk is as it was before the commit, when the store was right and had to start. A further witness on the same disk could be dropped too, and one on another disk is a replica.

**The argument, checked** by a model that did not write it. It holds for the start. Later, a source's mark shows that something is gone, but just as it does after a deliberate restore of copied files.

**The two histories.** In one the power fails just before a commit, and the inbox must start by itself. In the other the disk confirms that commit and drops it, and the inbox should be held. The disks are equal, and the count of syncs in memory has gone with the power.
Since [holds](../holds.md), the first source that shows a mark of the dropped commit holds the inbox, so the operator is told too. So does a restart without a reboot, or the lagging count if it is on another disk.

**The two histories, checked** by the tester of the operator's side, a model. It holds at the start, since the count in the user's settings lags by up to 10 s and is not synced, so it need not have the dropped commit even on another disk.

**A second disk.** A model that wrote none of this saw that the proof covers only a machine with one disk. If a lone inbox's store and its user's settings are on different file systems, the count there is now synced after each commit, before its receipts (`TestASecondDiskShowsAWriteThatTheStoresHasDropped`).
It cannot share the commit's own syncs, since a count that was ahead of the store would hold the inbox after an ordinary power cut. Syncing it in the background would miss a lone message just before the cut.

That costs such a machine one more sync for each commit, also if both file systems are on one disk. With the store in memory and the settings on a busy virtual disk, three runs of 300 receipts in a row had medians of 0.71, 0.47 and 0.55 ms, against 0.08, 0.10 and 0.16 ms without the sync.
The file's time dates the last commit until its next rewriting, within 10 s. Only Unix is asked about file systems.

**Read again** by a model that wrote none of this. The pair holds for one disk.

**What a user can still meet.** If a lone inbox's only disk drops a write that it had confirmed, and the power fails, the inbox starts without those messages, and is held once their source connects. Use a disk that honours syncs, or replicas.

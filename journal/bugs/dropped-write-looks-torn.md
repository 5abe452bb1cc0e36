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

**Checked again** by a model that wrote none of this. The proof covers a machine with one disk. Where the user's settings are on another, the lag is a choice: a count that was synced there before each receipt would hold the inbox (`TestKnownBugDroppedWriteBesideASecondDisk`).
It would add a sync to every commit, and its file's time would date each message. So this is listed as a bug.

**What a user can still meet.** If a lone inbox's disk drops a write that it had confirmed, and the power fails, the inbox starts without those messages, and is held once their source connects. Use a disk that honours syncs, or replicas.

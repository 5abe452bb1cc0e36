# A returning disk is overwritten after the other two went on from less

Status: partly fixed

**Found by** a tester of replicas, with real processes, in two runs of two.

**How it showed.** One machine is dead, one is empty and one is behind. The operator runs `inbox resume --without` and `inbox resume --went-back`, and the two save more messages and are restarted.
When the dead machine returned, it became `current`, and the saved messages that only it had were overwritten.

In the simulation, 300 writes were enough. With one write and a cut of the log, the returning replica took a snapshot of changes, and its state then silently differed from its peers'.

**Cause.** A replica compared each entry with its own commits, but no snapshot. It took any entry for one that it had if the index was no later than its commit.

**Fix.** Terms leap when two go on without a third, so the log shows from which entry they did. Each replica keeps those *leaps* when it cuts its log, and a snapshot's first piece carries them (`leaps.go`).
A replica whose commit does not fit a leap halts with `ErrStray` before it takes anything. A leap with evidence of a loss is far longer than others, and drawn, since the third may have leapt too. The latest 1,024 leaps are kept.
A halt counts as a death. If it comes while a peer is greeting the others anew, the shard waits until the halted replica is refilled, as it did in one simulated return.

**Tests.** `TestAReturningDiskKeepsWhatItsPeersGaveUp` and `TestAReturningDiskCatchesUpIfNothingWasGivenUp`, each after 0, 1, 2 and 300 writes, with cuts and refills. The fix has not been tried with real processes.

**What stays.** That an entry was committed is synced only after the receipt, as with the next entry. If the machine crashes in between, and that entry is all that the others gave up, it looks like a write that nobody was told of, and is replaced. The states do not diverge.
`TestKnownBugReturningDiskLosesItsLastWrite` shows it, and [the manual](../../docs/operating-replicas.md#a-disk-that-has-what-the-others-lack) says to copy the folder first.
The fix to try is to mark a leap that ended in a hold, and to halt on any entry past such a leap. That would also halt some replicas that have nothing saved to keep.

If both sides leapt with evidence of a loss, the third may have the later term. A start without a reboot skips `strays`, so the third can then be elected. Its peers then halt in its place, with their disks whole: at an entry that differs, or on finding that the leader's log ends before their commit.
`TestKnownBugReturningDiskWinsAfterTwoLosses` shows it. The fix to try is to compare leaps in every vote.

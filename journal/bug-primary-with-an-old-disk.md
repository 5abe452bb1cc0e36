# A primary on an old disk lost receipts, and gave ones that no standby had

Status: open in part. The case that was found is fixed.

**Found by** the tester of the operator's tools, a model, with three servers set up by the manual.

**How it showed.** The primary came back on a snapshot. The inbox used it at once, so what was saved since the snapshot was gone, although both standbys had it.
New messages got "Saved", and a promotion lost those too.

**Cause.** A standby asks for the log from the start of its segment, so PostgreSQL lets it follow a primary that is behind it. It reports its old, higher place, which ends every commit's wait.
The inbox took the end of the wait as proof, and never asked a standby. A writer whose connection broke while idle did not even search again.

**Fix.** Every connection is admitted by `lineage.go`, unless the URL has `standby=none`. A run of a primary is refused for good on any of these signs, none of which a healthy one shows:

- Its next transaction ID is not past one that this process had confirmed on the same timeline.
- A slot or a client of its log is past the end of that log. This is also asked after every commit.
- A standby in the URL is past it, in the log or in transaction IDs. The standby is asked first.

Nothing is written to a run until it has a client and has been compared with the standbys. A commit counts only if that was done since each present client connected.
If both the log and the IDs have overtaken the standbys, those receive a log that they cannot replay. So the process also waits while one is stuck and none replays.

**Wrong guess.** Comparing places in the log is not enough. With the manual's `archive_timeout`, or after a `pg_basebackup`, the primary's log soon passes the standbys'. Transaction IDs stand still while nothing writes.

**Test.** `TestAPrimaryOnAnOldDiskIsNotUsed`, `TestNothingIsWrittenToAnOldDiskWhileTheStandbyIsDown`, `TestAStandbyThatReturnsToAnOldDiskConfirmsNothing` and `TestAPrimaryOnItsOwnDiskIsUsedAfterEachRestart`.
The first script now gets no false receipt, and loses nothing after its promotion. It still exits with 1, because it counts the refusal to answer as a loss. A tester's copy, which accepts only that refusal and also asks for a receipt afterwards, passes, and fails without the fix.
Both of the manual's ways out were run on real processes with a script, but the repository tests only the choice of the standby.

**A loss that the fix's own steps brought.** Its tester, a model, copied one standby anew from the old disk, and followed the manual. That compared places in the log, against our own finding above, and so dumped the wrong standby.
It now compares transaction IDs. `TestTheManualChoosesTheStandbyWithWhatAnOldDiskLacks` reads the query from the page, and fails with the old one. The first step also hung, since a primary's ordinary stop waits for a standby that is ahead.

**A commit failed after a quick restart.** The new tests failed whenever PostgreSQL came back within a second, as on a fast disk: each of three tries in memory.
A writer replaced its own broken connection, but then watched its commit through one from the pool, which checks none that was used in the last second. It now empties the pool too.

**Cost.** Each commit reads the list of slots. A start, and each standby that connects, costs a connection to every other host. That takes half a second if one is silent, and five if no standby answers and one is silent.
Going back to older files on purpose now takes a restart of the inbox.

**Still open.** `TestKnownBugAnOldDiskIsUsedIfNothingThatRunsKnowsBetter` shows the first.

- Every standby with the later commits is down, one that lacks them follows the primary, and the processes are new. Nothing that runs can tell this from a healthy cluster with one standby down,
  and waiting for all standbys would stop that one too. If the other returns after the primary has overtaken it, it is stuck, and its word can end a wait while the first is connected.
- The standbys and the inbox are restarted after a refusal (`TestKnownBugAnOldDiskIsUsedOnceItsStandbysHaveRestarted`). The standbys replay their overwritten log, and then either take on the old history, or confirm commits and let nobody in.
  The refusal is only in the process's memory. A note of the refused run in the inbox's folder should mend that, and there was no time to try it.
- A new process whose URL names no standby sees only the slots, and only until the primary's log has overtaken them.
- While no standby answers or connects, a new process's reads outside a transaction are not refused.
- The inbox cannot keep the standbys from overwriting their log, so the manual recovers by a dump.

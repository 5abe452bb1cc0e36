# A backup could lack writes from between its first pages

Status: fixed

**Found by** the testers of the replicated inbox and of the operator's tools, both models, by reading. Both cases were then shown in tests.

**Causes.** A late copy of the call for page 0 began the walk anew under the same ID, and dropped the writes that waited for page 1. And a commit that had been given up before the backup began could take effect behind the walk.

**Fix.** Page 0 begins a backup only under a new ID, and only after an empty commit, which outwaits any earlier one. No page is given while a commit's fate is unknown.

**Tests.** `TestALateCallForABackupsFirstPageLosesNoWrite` and `TestABackupHasACommitThatWasGivenUpBeforeItBegan`.

**Cost.** One empty commit for each shard.

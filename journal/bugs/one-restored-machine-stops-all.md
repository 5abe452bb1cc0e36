# One machine that was restored again stopped every shard

Status: fixed

**Found by** the tester of the fixes to restores and replicas, a model. One of five machines lost its store, and got the backup that all had restored earlier. No shard served, and `status` advised restoring the other four.
The tester of the first fix, a model, stopped every shard again by refilling one replica of such a machine.

**Cause.** [The watch for a partial restore](partial-restore-splits.md) took shards elsewhere for restored, since they had the same origin. A refilled replica has that origin too.

**Fix.** A machine says that a restore has split the inbox only if unused replicas prevail in some shard, which those of one machine cannot beside sound ones. Two earlier fixes counted the shards that served.

**Test.** `TestARestoreBeginsInEveryGroupOrInNone`, `TestOneMachineThatIsRestoredAgainAndPartlyRefilledStopsNothing`.

**Cost.** None.

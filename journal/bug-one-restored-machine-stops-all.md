# One machine that was restored again stopped every shard

Status: fixed

**Found by** the tester of the fixes to restores and replicas, a model. One of five machines lost its store, and got the backup that all had restored earlier. No shard served, and `status` advised restoring the other four.

**Cause.** [The watch for a partial restore](bug-partial-restore-splits.md) took shards elsewhere for restored, since they had the same origin.

**Fix.** A machine says that a restore has split the inbox only if its own replica takes part in a shard that serves.

**Test.** `TestOneMachineThatIsRestoredAgainIsNoSplit`.

**Cost.** None.

# A restore that left machines out took back only some shards

Status: fixed

**Found by** the model that wrote the restore of replicas. The manual admitted it. The tester of the first fix, a model, showed it again by restoring one backup on five machines, and later on only two.

**Cause.** Each shard went on with the store that two of its replicas held. On more than three machines that was the restored store for some, and the old one for others. Finishing the restore then lost what those had confirmed meanwhile.

**What failed.** A restored machine first counted afterwards which shards served its restore. But an earlier restore of the same backup has the same origin, and so has a refilled replica.
Three versions of that count either missed a split, or [saw one where there was none](one-restored-machine-stops-all.md).

**Fix.** The decision now comes first. A restored replica elects no first leader until its machine has seen unused replicas of that backup prevail in every shard: two of them, or one beside two empty ones.
The machine keeps the list of their founders, its *roll*, in `store/restored` before it acts. One that looks later, when some shards have begun, goes ahead only if it finds itself on another's roll. Each restore draws new founders, so an earlier one counts for nothing.
So a restored shard serves only if no shard still had two replicas of the old store. A machine that is on no roll can still follow a store that others have begun.

While the restore prevails in one shard and is outvoted in another, the restored machines have all refuse, and `status` says why. Machines that were left out know nothing until a restored one reaches them. Until then the restore has not happened anywhere.

**Test.** `TestARestoreBeginsInEveryGroupOrInNone`, `TestNoShardServesWhileARestoreHasReachedOnlySome`, `TestASecondRestoreOfOneBackupServesOnlyOnceItHasReachedEveryShard`.

**Cost.** After a restore, no shard serves until two machines of every shard have started, and then about a quarter of a second later.

# A restore that left machines out took back only some shards

Status: partly fixed

**Found by** the model that wrote the restore of replicas. The manual admitted it.

**Cause.** Each shard goes on with the store that two of its replicas hold. On more than three machines that was the restored store for some, and the old one for others. Finishing the restore then lost what those had confirmed meanwhile.

**Fix.** A restored machine asks all the others twice a second, until it has seen every shard serve its restore. While some do and others serve another store, it has every machine refuse, and `status` says why.
Counting foreign replicas would not do, since two that share no shard are harmless.

Machines that were left out know nothing until a restored one reaches them. Until then, or if they prevail in every shard, the restore has simply not happened yet.

**What is left.** The tester of the later fixes, a model, restored one backup on five machines with two shards, and later again on only two. One shard went back and the other did not, yet both served, and `status` named only one foreign replica.
`countServed` takes a shard that this machine does not hold for restored if it has the backup's origin, as the earlier restore's has. By reading, that needs so few shards that no restored machine holds one that stayed, and five machines with the default ten are safe.
Asking the other machines whether they are foreign in a restored shard might tell the two restores apart. That is untried.

**Test.** `TestNoShardServesWhileARestoreHasReachedOnlySome`. `TestKnownBugASecondPartialRestoreSplits` shows what is left.

**Cost.** No shard serves until the operator has finished such a restore.

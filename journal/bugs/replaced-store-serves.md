# A replicated store that a restore had replaced served again with no hold

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** `store.old` was put back after the restored store had served. A deleted message and a deleted token returned, and later messages were gone.

**Cause.** Only the replicas' tokens could tell, and they compared the terms of two unrelated logs.

**Fix.** Replicas keep the counts of syncs too, and tell each other. [The design](../whose-store.md) has the other options.

**Cost.** About 2 µs a commit.

**Tests.** `TestAReplacedStoreIsHeldOnceItsSuccessorHasServed` and `TestNoOrderOfTheRecipesTakesOneStoreForAnother`.

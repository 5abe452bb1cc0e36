# One disk of an earlier store overwrote two sound replicas

Status: partly fixed

**Found by** the tester of the replicated inbox, a model. An inbox had a trial, and was begun anew. One machine returned on a disk from the trial, won with its higher term, and copied that store over both others.

**Cause.** Every store that began empty had its shard's number as its origin.

**Fix.** An empty replica draws an origin, and takes each leader's until it holds anything committed. From then on nothing changes its origin, so a snapshot no longer can. Greetings say whether a replica is bound.
Binding at the first entry would be too early: a first leader that died before anyone had followed it would be foreign for good.

Stores that the earlier release began keep their shared origin. A replica of those halts if its disk comes with a commit that two recovered peers both lack, since no disk of their own store can.

**What failed.** Each such replica first drew a founder as it was upgraded. That [lost messages](bug-upgrade-makes-replicas-foreign.md).

**What stays.** If the earlier release began both stores, the old disk is still believed while a peer is starting too, or if its log is not ahead. It then looks just like a disk of the same store. A restore gives the inbox an origin of its own.

**Test.** `TestADiskOfAnEarlierStoreNeitherWinsNorIsOverwritten`, `TestSimulatedStormsWithDisksOfAnotherStore`, `TestAnotherStoreWithTheSameOriginDoesNotWin`. `TestKnownBugEarlierStoreOverwritesANewOne` shows what stays.

**Cost.** Eleven bytes in a greeting.

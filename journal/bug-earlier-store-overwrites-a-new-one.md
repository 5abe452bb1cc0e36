# One disk of an earlier store overwrote two sound replicas

Status: fixed

**Found by** the tester of the replicated inbox, a model. An inbox had a trial, and was begun anew. One machine returned on a disk from the trial, won with its higher term, and copied that store over both others.

**Cause.** Every store that began empty had its shard's number as its origin.

**Fix.** An empty replica draws an origin, and takes each leader's until it holds anything committed. From then on nothing changes its origin, so a snapshot no longer can. Greetings say whether a replica is bound.
Binding at the first entry would be too early: a first leader that died before anyone had followed it would be foreign for good.

Stores that the earlier release began keep their shared origin. Each of their replicas draws a founder at its first start after the upgrade, so a disk from before that contradicts what its peers have learnt.

**Test.** `TestADiskOfAnEarlierStoreNeitherWinsNorIsOverwritten`, `TestSimulatedStormsWithDisksOfAnotherStore`, `TestStoresThatAnEarlierReleaseBeganAreToldApart`.

**Cost.** Ten bytes in a greeting. A disk that goes back to before the upgrade is foreign even if it is of the same store, and must be refilled by hand. A new inbox must be begun with one release on all its machines.

# One disk of an earlier store overwrote two sound replicas

Status: fixed

**Found by** the tester of the replicated inbox, a model. An inbox had a trial, and was begun anew. One machine returned on a disk from the trial, won with its higher term, and copied that store over both others.

**Cause.** Every store that began empty had its shard's number as its origin.

**Fix.** An empty replica draws an origin, and takes each leader's until it holds anything committed. From then on nothing changes its origin, so a snapshot no longer can. Greetings say whether a replica is bound.
Binding at the first entry would be too early: a first leader that died before anyone had followed it would be foreign for good.

The stores that the earlier release began share an origin, but each drew a secret for its first row. A digest of that is the store's *name*, which a replica reads from its own disk as it starts. So a disk from before the upgrade has the right one, and one from a trial has another.
The name first stands for all three founders, which peers of the earlier release learn and compare. Once all three replicas have been upgraded it becomes the origin too, and then a disk is shut out even if it comes back with its old program.
A replica also halts if its disk comes with a commit that two recovered peers both lack, since no disk of their own store can.

**What failed.** Each such replica first drew a founder as it was upgraded. That [lost messages](upgrade-makes-replicas-foreign.md), because two disks of one store then differed. Comparing logs alone missed a disk that came while a peer was starting.

**What stayed at first.** Until all three machines of a shard have been upgraded, a trial's disk is at first believed if it runs the earlier release, or if the peers that it meets run that and have not yet met an upgraded one.
That program says nothing of its contents, and an upgraded replica must accept it or there could be no upgrade of one machine at a time. So we see no fix for this part.

**The argument, checked** by a model that did not write it. It holds for replicas that run the earlier release, and for entries that fit an upgraded replica's log.
But a snapshot has the first row, so that program does show its store's name in one. An upgraded replica now refuses a snapshot with another name than its own, and holds its sender for foreign until that loses its log, is upgraded, or the replica itself restarts.
On the real programs, with two machines upgraded and the third back on cc7f4c5d and a trial's disk, all three messages were lost before that change and none after it.
It does not help a replica that is sent only entries or changes, as when the trial's log has not been cut beyond its own end. With only one machine upgraded, that one keeps its copy but is outvoted.

**The last fix.** Machines of earlier releases can no longer connect, so all are upgraded together. A store of the first replicated release takes its name as its origin when it is opened, and a trial's disk is foreign from its first greeting. All the allowances for earlier peers have gone.

**Test.** `TestAMachineOfAnEarlierReleaseCannotConnect`, `TestTheFirstReleasesStoresAreToldApartAsTheyOpen`, `TestADiskOfAnEarlierStoreNeitherWinsNorIsOverwritten` and `TestSimulatedStormsWithDisksOfAnotherStore`.

**Cost of the first fixes.** Thirteen bytes in a greeting. After the upgrade, a machine that goes back to both its disk and its program from before it is `foreign` until it is upgraded again.

# A disk that the store had filled never recovered

Status: fixed

**Found by** a model that tested the replicas on real processes.

**How it showed.** One machine had a smaller disk, which the inbox filled. With four machines its copies moved, but it never erased its own. With three it stayed halted after the service had deleted everything. It kept the deleted texts, and after a restart it opened no port.

**Cause.** A halted replica could neither retire nor catch up until it had opened again, and opening needs room that the store had just used up.

**Fix.**

- A machine starts with replicas that lack room, and they stay halted.
- A halted replica that has lost its seat is erased by the same rule as any other, which needs only its log. If the disk cannot even take the new roster, the state goes first.
- One that keeps its seat is emptied and filled anew, as the manual has an operator do. That needs its disk to have been full for 10 s, its shard to have shrunk by an eighth, both peers to be current, and its log to have nothing that they have given up. One goes at a time, which frees the room for the others to open.
- If its shard has not shrunk, it would keep deleted texts for good. So after `heal_after` it is emptied too, provided that its peers have erased something meanwhile. The file `outgrown` then keeps the next from beginning until the shard fits, or has no leader and so needs that seat.

At first no emptied replica began while another on its machine was waiting. A tester, a model, found that after a second machine's death the first to begin kept all others halted, so that `resume --without` failed. The room that others have yet to take is now counted instead (`TestEmptiedReplicasBeginOnceTheirShardsHaveLostAnother`).

The same tester saw by reading that an emptied replica began with 64 MiB to spare, less than its log and one rewriting take, so that it could fill the disk and halt its neighbours again. It now needs the planner's own margin, which is the reserve and 300 MB.

A higher floor for followers, or more ballast, was considered. A snapshot brings additions and deletions in the order of their keys, so no fixed amount of room always suffices to reach the deletions.

**Cost.** An emptied replica is copied whole, and counts as its shard's one bad disk meanwhile. With three machines, a replica whose shard still does not fit keeps what is deleted for up to `heal_after`. After that its old copy is gone, even if another program has filled the disk, and the shard has two until there is room.

**Tests.** `TestADiskThatTheStoreHasFilledRecoversOnceItsShardHasShrunk`, `TestAReplicaThatNoLongerFitsErasesWhatWasDeletedAndWaitsForRoom`, `TestAReplicaIsNotEmptiedUnlessThatHelpsAndBothPeersAreCurrent`, `TestAFormerReplicaWhoseStateDoesNotOpenIsErased` and `TestANoticeCoversOnlyALogOfItsStoreThatItHasNotGivenUp`.

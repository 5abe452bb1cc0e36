# Growing a second time served an old store

Status: fixed

**Found by** the tester of backups, moves and upgrades, a model. An inbox grew to three machines, went back to one, and grew again onto the same machines by the manual. All six messages from in between were gone.

**Cause.** The manual's `tar` unpacks over a retired machine's folder, and leaves its store. Two old replicas outvoted the grown one.

**Fix.** `grow` draws a word into `store.grown`, which travels with the folder. A machine whose store was not made under that word sets it aside, and begins no empty one. `grow` also makes a new `peers.key`, so a retired machine that never got the folder is shut out.
A restore removes the file, since its store is later.
The word's copy in `store/grown` was at first the only proof, and a tester, a model, saw its loss set a sound store aside. The grown replicas' origin now comes from the word, so they are their own proof.

This rests a promise on a file in the folder, which we otherwise avoid. The replicas alone cannot decide it: two old stores against one new look just like two sound replicas against one old disk.
Refusing to start was the other choice. Setting aside destroys nothing, and lets the manual's steps work as written.

**Test.** `TestGrowingOntoRetiredMachinesKeepsTheLoneStore`, `TestPeersDoNotBeginAnEmptyStoreInPlaceOfTheGrownOne`, `TestAGrownStoreIsNotSetAsideForTheLossOfItsWord`.

**Cost.** A grown inbox that loses all three stores waits for its operator, where it used to begin empty.

# `restore` deleted the old store's map of machines

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** After a machine had been replaced, the operator restored a backup and then put `store.old` back. No command could start it.

**Cause.** `peers.map` lay outside the store, and `restore` removed it.

**Fix.** The store keeps its own copy. `restore` renames the folder's, and a store of the previous release finds its map among the renamed ones by its replicas' origins.

**Cost.** A change of the map is written twice. A start that must choose between maps reads the replicas' logs twice.

**Tests.** `TestAStoreComesBackWithItsMap` and `TestNoOrderOfTheRecipesTakesOneStoreForAnother`.

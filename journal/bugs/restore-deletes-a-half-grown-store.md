# `restore` deleted the whole store after an interrupted `grow`

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** `grow` was killed before it had moved a file. `restore` then took the folder for empty, and removed every file of the store.

**Cause.** It looked only into `replica/state`, and deleted whatever it had called empty. A replica that had lost its state and kept its log met the same fate.

**Fix.** A folder has no store only if it has neither rows nor entries. Even then `restore` moves its files into `store/old-*`.

**Cost.** A restore over empty replicas leaves a small folder for the operator to delete.

**Tests.** `TestARestoreDeletesNoPartOfAStore` and `TestNoOrderOfTheRecipesTakesOneStoreForAnother`.

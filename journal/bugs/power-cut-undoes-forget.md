# A power cut after `forget` brought back the state folder's name

Status: fixed

**Found by** the tester of a source's disk faults, a model.

**How it showed.** With the cut a second after `forget` had succeeded, the state folder was back, empty. Its name shows the program and the network.

**Cause.** The last removals were not synced. Nor were those of a link and of the page's folder.

**Fix.** Each is followed by a sync of its folder.

**Test.** `TestNoPowerCutUndoesForgetting` traces `forget`, and failed before.

**Cost.** Up to four more syncs in `forget`.

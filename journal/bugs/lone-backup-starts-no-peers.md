# Peers that restored a lone inbox's backup could not start

Status: fixed

**Found by** the tester of the operator's recipes, a model. `grow` advises a restore on each machine for more than three. All five restores succeeded, and each start then asked for a `peers.key` that no machine had.

**Cause.** Only `init --peers` and `grow` made that key.

**Fix.** If neither the folder nor the backup has one, `restore` derives it from the store's key and the backup's digest, so all machines get the same. Whoever has the backup can derive it too, just as a replicated inbox's backup holds it.

**Test.** `TestALoneInboxsBackupRestoresOntoPeers`.

**Cost.** None.

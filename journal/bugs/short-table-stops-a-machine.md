# One short or missing table kept all of a machine's shards from starting

Status: fixed

**Found by** the tester of the replicas, a model.

**How it showed.** `run` ended with "object size mismatch" and no remedy, so five sound replicas were down too.

**Cause.** Pebble marks few of the errors of an opening as corruption, and any other ended the process.

**Fix.** All that Pebble refuses to open counts as damage, unless the system refused it, as for a full disk or a permission. So does a Raft log that cannot be read. Only that replica halts.

**Tests.** `TestWhatPebbleRefusesToOpenIsDamaged` and `TestALogThatOpensAndCannotBeReadIsDamaged`.

**Cost.** None.

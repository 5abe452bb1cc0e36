# A message that an earlier release saved gets another `id` after a restore

Status: open

**Found by** the tester of the operator's tools. An earlier release saves a message whose receipt is lost. After the upgrade the service reads it, a backup from before it is restored, and its source sends it again. It then has another `id`, so the service acts twice.

**Cause.** An old entry has no hash, so its `id` comes from its cursor. The restored store has no trace of that cursor.

**What was considered, and not built.** The upgrade could give a stream's last 1,024 texts their true IDs, from its trail. It cannot do so for files.
But a store that fb9c67c has upgraded, and a `Remote` that reads an inbox before its upgrade, have already given out IDs by cursor. Any restore of an older backup would change those, and the service would act twice on all of them in place of one.
An `id` from the stream, number and text needs no trail, but two different messages of forked histories could share it, and the service would skip one.

**Way round.** Make a new backup as soon as the last old process has stopped.

`TestKnownBugOldMessageChangesItsID` shows it.

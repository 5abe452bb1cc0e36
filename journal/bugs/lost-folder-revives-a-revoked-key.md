# After a restore into a lost folder, sources sealed for a revoked key

Status: partly fixed

**Found by** a reading of what the manual admitted.

**How it showed.** The folder's `last-masthead.json` outlasts a restore, but not the folder's loss. The inbox then served the backup's masthead, and a source with an old invitation sealed for a key that had been revoked since, untold.

**Cause.** The manual asked the operator to give the masthead again, and nothing checked that.

**Fix.** Restoring a masthead into a folder without that file leaves `masthead.restored` there. While it exists, `resume` is refused, so no source is served. `inbox masthead` removes it, as does the end of the hold on another machine.
The mere absence of `last-masthead.json` would not do, since a source who knocks during the hold makes the inbox write the backup's masthead there.

A model that tested this found that a replica kept that file only once a source had asked it, and did not keep it up to date after `inbox masthead`. Every replica of an inbox with a port for reporters now follows the masthead from its start, and any machine does once it is given one (`TestEveryReplicaOfATipLineKeepsTheLatestMasthead`).

**Cost.** One more command in such a restore. Each replica of a tip line reads the first shard every 2 s. One that has never seen a masthead asks for one too, although its folder is whole.

**Test.** `TestAFolderThatHasLostItsMastheadResumesOnlyOnceItIsGivenOne`.

**What stays** (`TestKnownBugAnOldFolderRevivesARevokedKey`). A folder from before the revocation, as of a machine that was off then, looks like one that has missed nothing. To demand a masthead after every restore would end that, and has not been tried.
A backup from before the inbox's first masthead shows no sign that there is one.

**What a user can still meet.** After a restore into a folder that had missed a revocation, sources with an old invitation seal for that key until a reporter with a new token lists. Run `inbox masthead` before `resume`.

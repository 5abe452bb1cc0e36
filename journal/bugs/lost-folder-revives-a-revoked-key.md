# After a restore into a lost folder, sources sealed for a revoked key

Status: fixed

**Found by** a reading of what the manual admitted.

**How it showed.** The folder's `last-masthead.json` outlasts a restore, but not the folder's loss. The inbox then served the backup's masthead, and a source with an old invitation sealed for a key that had been revoked since, untold.

**Cause.** The manual asked the operator to give the masthead again, and nothing checked that.

**Fix.** Restoring a masthead into a folder without that file leaves `masthead.restored` there. While it exists, `resume` is refused, so no source is served. `inbox masthead` removes it, as does the end of the hold on another machine.
The mere absence of `last-masthead.json` would not do, since a source who knocks during the hold makes the inbox write the backup's masthead there.

**Cost.** One more command in such a restore. A replica that had never seen a masthead asks for one too.

**What no restore can tell.** A backup from before the inbox's first masthead shows no sign that there is one. The first reporter who lists then puts it back.

**Test.** `TestAFolderThatHasLostItsMastheadResumesOnlyOnceItIsGivenOne`.

# A message that an earlier release saved gets another `id` after a restore

Status: partly fixed

**Found by** the tester of the operator's tools, a model. An earlier release saves a message whose receipt is lost. After the upgrade the service reads it, a backup from before it is restored, and its source sends it again. It then has another `id`, so the service acts twice.

**Cause.** An old entry has no hash, so its `id` comes from its cursor. The restored store has no trace of that cursor.

**Fix.** Before a page gives out an old text, the inbox looks up its hash in the stream's trail, and pairs the two IDs in `cursors.json.ids`. If the text is saved again, it is shown under the ID that it had. No ID that was given out changes.

**What was rejected.**

- The upgrade could give a stream's last 1,024 texts the IDs of their hashes. But which texts those are depends on the backup that is upgraded, so a restore would change the IDs of up to 1,024 others. A `Remote` that reads an inbox before its upgrade cannot know them either.
- An `id` from the stream, number and text needs no trail. But two different messages of forked histories could share it, so the service would skip one, and it would confirm a guess at a deleted text.

**What is left.** An old file's entry does not say which upload it came from, so it has no pair. Nor has a text that the service read before the upgrade, or through another folder, or that 65,536 later ones have followed. If the folder goes back too, nothing recalls the first ID.
Make a new backup as soon as the last old process has stopped.

**Tests.** `TestAnOldTextKeepsItsIDWhenARestoreLosesIt` fails without the fix. On real processes, a text that fde07fa saved without a receipt kept its `id`, and did not on 7c3c859. `TestKnownBugOldMessageChangesItsID` shows the case with no folder.

**Cost.** A page with old texts takes one more look at the store, and a write of a file of up to 2 MiB.

**Found in the fix** by its tester, a model. A second process of the folder read the pairs only at its start, and so showed another `id`. Each page now checks whether the file has changed, at the cost of one `stat`.
In `TestAnOldTextKeepsItsIDWhenARestoreLosesIt`, the process that serves after the restore now starts before the pairs are written.

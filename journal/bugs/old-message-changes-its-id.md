# What an earlier release saved can get another `id` after a restore

Status: partly fixed

**What no program can tell.** An early release saved a message in place 7 in one history, and in place 9 in the other, and the message's `id` came from that place. The receipt and the store were then lost.
The backup and the source are the same in both, but the retry needs different IDs (`TestKnownBugOldMessageChangesItsID`).

**Found by** the tester of the operator's tools, a model.

**How it shows.** A release from before store format 6 saves a message, and the service acts on it. An older backup is restored, and the source sends the message again. It can now have another `id`, so a correct service acts twice. A reply that is posted again can change its ID too.
And if a file of store format 3 is damaged, in a stream that has had deletions, a repeat of its neighbour may be delivered again under a new `id`.

**Cause.** An entry that was saved without an ID goes by its place, of which the backup has no trace. Format 3 also did not record which upload made a file.

**Tried.** dadca897 paired the two IDs of a text in a file beside the store. That failed whenever the folder went back too, and went with [the other side files](../restores.md).

**The argument, checked** by a model that did not write it. [It says](../restores.md#what-no-rule-can-mend) that the backup has no trace of the `id`. That holds, and the source's state has none either, so the first `id` cannot be given again.
It does not follow that the service must be unaware. A source that has been told of the loss could mark what it sends again as a possible repeat. That has not been tried, and would miss a message whose receipt never came.

**Rejected.** The upgrade could give an old text the `id` that its retry would get, from the stream's hashes. But released programs have already given those texts their `id` by place, and a backup does not say which program upgraded its store.
Restoring it would then change the `id` of every message in it, where now only those that are sent again change.

**The argument, checked** by a model that did not write it. The rejection holds, since it would change more `id`s than it kept.

**Marking a possible repeat** was thought through, and not built. All that is sent again after such a restore would have the mark, whether or not the service had acted on it, and nothing would link it to the first `id`. A service that skipped those would lose messages, and one that did not would still act twice.

**The argument, checked** by a model that did not write it. It holds. A mark would be a warning, and no fix is left at the inbox or the source.

**Fix, for a damaged file's neighbour.** The repeat of an upload of format 3 is compared with the stream's old files. If it equals a sound one, it is a duplicate. If it has the name, the size and the readable pieces of a damaged one, it replaces that and takes its `id`.
Any other is a duplicate too, unless it has the name and size of a damaged file that has gone. Each upload that may have made a damaged file keeps four bytes of a digest of those two, until it is sent again.
We first meant to call every unmatched repeat a duplicate. That would have lost the file whenever the service had deleted the damaged copy, which is just what it does to have one sent again.

A deleted neighbour with the same name, size and readable pieces looks just like the damaged file's own repeat. Both are then delivered, so that neither is lost.
`TestOnlyTheOldFilesThatMayBeDamagedAreTakenAgain` and `TestADamagedOldFileIsToldFromItsDeletedNeighbours` test this.

**Cost.** The commit of such a repeat reads the stream's entries and both files, and its shard's receipts wait for that.

**The two histories, checked** by the tester of the operator's side, a model. It holds once the store that gave the first `id` is gone, since the place depended on other sources' messages, of which neither the backup nor this source has a trace.

**Why a readable old store is not used.** It has the first `id` only while it holds the message, and the messages on which a service has acted are the ones that it deletes.
For one that it still holds, `restore` could note the `id` under the message's position. But an upgraded source sends the text again under a name and at the stream's end, so the position differs, and only the content would match. That would give one `id` to two equal texts, of which the service would skip the second.

A service that reads as a consumer leaves its messages in the store, so the old store can have the first `id` after all. Giving it only to the first equal text does not help. In one history the source sends its lost "yes" again, and in the other it leaves that and later says "yes" to another question.
Both stores and all that the inbox is sent are alike, since the old text has no name to compare. The first history needs the old `id`, and in the second the service would skip a confirmed message. A loss is worse than a repeat, so no match by content is safe. This is an argument, and no code was tried.

An old program's retry in the very same place does match, by its hash. That is what dadca897 paired, and it failed as said above.

**The operator's word.** `resume` refuses such a store until it has been backed up anew, and that refusal now says that a service may act twice. That changes no `id`.

**What a user can still meet.** What a release before the fifth saved can get another `id` if it is lost and sent again. Make a new backup after upgrading.

# A power cut soon after a restore destroyed the embedded store

Status: fixed

**Found by** the tester of the operator's tools, with the script tester-operator/09. After the manual's restore, a saved message and a power cut on ext4, six of eight tables were empty and the inbox did not start.

**Cause.** The inbox synced only what it wrote. Its synced manifest named tables that `tar` had left in the page cache.

**Fix.** The embedded store syncs its files as it opens, after it has the lock. An inbox, an authority and a relay also sync their keys, settings and state as they start, with the links and folders that lead to them.
The same mistake could have emptied a key that was moved from another disk, or the copied checkpoint on which an authority's votes rest.

One of the tester's leads was real too: an interrupted `tar` left part of a store in place of the whole. The restore now unpacks apart from the store's files, syncs, and only then exchanges them.

**Tests.** `TestAPowerCutAfterARestoreLosesNothing`, `TestAllThatLeadsToAFoundFileIsSynced`, `TestTheManualsRestoreChangesNothingUntilItIsWhole`. No test cuts the power under a copied key or an authority's state.

**Bugs that the fix brought.** The tester of these fixes found that a read-only table (the script break-operator/03), or a loop of links in an authority's state, stopped the start. Neither does now, as `TestReadOnlyTablesAreSyncedAndOpened` shows for the first.
The scripts tester-operator/04 and 09 had also come to take the manual's backup for its restore, and so had passed without restoring.

**Cost.** One sync for each file at each start.

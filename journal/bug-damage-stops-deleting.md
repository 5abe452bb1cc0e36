# One damaged block stopped all deleting

Status: partly fixed

**Found by** the tester of the service's side, with the script service/07. One bit among the streams' records failed whole batches and other callers' commits, and stopped retention and erasing.

**Cause.** A failed read undid its whole transaction, the sweep returned at its first error, and one step of reclaiming covered 32 MB of all tables.

**Fix.** Damage has an error of its own. A group, a batch or a step of deletions that meets it is run again in halves. A scan says where it can go on, and sweeps and trims do so.
Each part of a sweep runs whatever became of the others. Reclaiming takes a failed step again a table at a time, and still renews the manifest.

**Tests.** `TestDamageFailsOnlyItsOwnStreams` and `TestRetentionGoesOnPastADamagedBlockOfMessages`.

**Cost.** None without damage. With it, each sweep meets it again.

**A case that the fix missed.** The tester of the fix damaged a table that was still in level 0. Pebble steers round damage only in the other levels, so it repeated that compaction for ever, ahead of any that reclaiming asked for.
The sweep never returned, so retention and erasing stopped, and at 64 tables deep every commit would hang. Now the process reopens the store without Pebble's own compactions and without that limit.
Each reclaiming adds a table to the pile, so from 64 on it runs only once an hour, and reads of that table get slower. The tests are `TestADamagedNewTableStopsNoErasing` and `TestADamagedNewTableHoldsNoCommit`.

**What stays.** Pebble cannot rewrite a table that it cannot read, so deleted rows that have to be merged with that table stay in the files. If it holds attachments, so may attachments that are deleted later.
Cutting the block out would make its rows count as absent, and a retry as new. `TestKnownBugDamageStopsDeleting` shows it.
Copying out the whole blocks, dropping the table and marking its gap was considered, and not written. Newer rows within the gap can be read now, and would go with it. A read error that passes would become a loss, and the evidence would be gone.

**A wrong guess.** Walking back to the damage seemed to find the first whole row after it. It stops one short, so a bisection finds that row.

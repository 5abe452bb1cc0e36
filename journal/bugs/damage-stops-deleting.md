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

**Rows around the damage.** A new table that overlapped the damaged one could never be merged down, and it held up all that overlapped it in turn. So deleted rows of whole tables stayed, and in a small store so did rows that were written later.
Now the ends of a damaged table are fences, which no new table crosses. An older one that does is made to merge, by a deletion of a key that cannot exist, and that splits it. A small store also gets a level above its last, in which newer rows meet their deletions.
This only changes where Pebble cuts its files, and drops nothing. `TestADamagedTableStopsNoErasingAroundIt` tries a wrong bit and a bad sector. The cost is a second reclaiming when a process first meets the damage.

**The damaged table itself.** Pebble cannot rewrite a table that it cannot read, so its deleted rows stayed, and every stop failed. Reclaiming now replaces it, and each table that overlaps it, by a copy in which the values that a newer row hides are zeros.
Every block keeps its place and length, and the damaged one its bytes. So no read changes, no record of the gap is needed, and earlier releases open the files. A stop succeeds unless a deleted row may lie in what cannot be read.
In 3 of 60 random cases, zeros did not compress into the block's length, so a live value of the block is then repeated in their place. The tests are `TestADeletedRowLeavesADamagedTable`, `TestBlankingErasesWhatIsDeletedAndChangesNoRead` and `TestAStopErasesTextsFromADamagedTableAndSucceeds`.
With damage, each reclaiming reads those tables twice, and may open the store once more.

**What stays.** Deleted rows keep their keys and sizes. A table whose index is damaged keeps its texts too, and so does one that the disk refuses to read (`TestKnownBugDamageStopsDeleting`). A copy would make a passing refusal a loss, and a power cut could tear a write in place.
Most bytes of files are now [outside the tables](../bodies.md), where damage stops no erasing. But a piece stays if the row that says where it is cannot be read.

**The backup** failed on a damaged table, so one bit put all the rest at risk. To leave rows out in silence would restore to a store that looks whole, in which a stream's marks vouch for messages that are gone.
The model that checked that argument proposed to carry the ranges of keys that could not be read. The backup's header now lists them, and the restored store answers with damage for any row that it lacks there.
The header and the totals come from memory. Consumers, tokens and verdicts get no such range, since any restore may take those back.
The tests are `TestABackupOfADamagedTableRestoresAllElseAndCallsNothingAbsent` and `TestAStoreWithAGapInItsLogServesItsConsumers`.
Earlier releases call such a header damaged, and replicas refuse the backup. The range is all that a scan cannot pass, so a block of a new table can cover many older rows that could still be read one by one.
Blanking an unreadable table on its operator's word is left to try.

**What failed.** The next step was to split the table itself around the bad block, with Pebble's `Excise` of a span that holds no key, and then to blank the rest of its file.
But Pebble 2.1.7 does not check for a failed read at the cut, and takes it for the end of the table. In a trial with 16 saved rows and one bad block, a cut beside that block made all 16 absent, and a cut after it two. Neither returned an error.
A cut that is further off lost nothing, but one more bad block, or a read that fails once, would lose saved messages in silence. That is worse than this bug, so it was dropped.
Copying out the whole blocks and dropping the table was not written. It needs a lasting record of the gap, or a retry would count as new. And a read error that passes would become a loss, with the evidence gone.
Nor was putting a well-formed block in the bad one's place. If that held deletions, the older rows beneath would come back.

**A wrong guess.** Walking back to the damage seemed to find the first whole row after it. It stops one short, so a bisection finds that row.

**What a user can still meet.** If the disk refuses to read a lone store's table, or its index is damaged, its deleted rows stay in the files, and each stop ends with an error. Make a backup, which leaves that table out, restore it, and delete the old store.

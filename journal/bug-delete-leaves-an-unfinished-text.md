# Deleting a stream left an unfinished long text

Status: fixed

**Found by** the tester of clients' records under faults, a model. A source sent a text of over 64 KiB, the machine that took it in was killed, and the source gave up. The operator deleted the stream within a minute.
After 75 s and a clean stop, all three disks still held the readable start of the text. Nothing is lost, and a file in its place leaves nothing.

**Cause.** `deleteStream` discarded only spools that had paused for a minute. A message's spool has no lease, unlike a file reply's, so it then waited ten minutes for `maxSpoolPause`. A stopped inbox or a backup kept it for longer.

**Fix.** A deletion takes the source's spools that exist at its start, as it does uploads. A source that is still sending that text begins it again, which is the cost.

**Test.** `TestDeletingAStreamTakesAnUnfinishedText`.

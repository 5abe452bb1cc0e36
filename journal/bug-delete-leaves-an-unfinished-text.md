# Deleting a stream leaves an unfinished long text

Status: open

**Found by** the tester of clients' records under faults, a model. A source sent a text of over 64 KiB, the machine that took it in was killed, and the source gave up. The operator deleted the stream within a minute.
After 75 s and a clean stop, all three disks still held the readable start of the text. Nothing is lost, and a file in its place leaves nothing.

**Cause.** `deleteStream` discards only spools that have paused for a minute. A message's spool has no lease, unlike a file reply's, so it then waits ten minutes for `maxSpoolPause`. A stopped inbox or a backup keeps it for longer.

**Fix.** None has been tried. Messages' spools could get the lease, or a deletion could take the spools that exist at its start, as it does uploads.

**Test.** `TestKnownBugDeleteLeavesAnUnfinishedText`.

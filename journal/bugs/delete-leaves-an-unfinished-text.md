# Deleting a stream left an unfinished long text

Status: fixed

**Found by** the tester of clients' records under faults, a model. A source sent a text of over 64 KiB, the machine that took it in was killed, and the source gave up. The operator deleted the stream within a minute.
After 75 s and a clean stop, all three disks still held the readable start of the text. Nothing is lost, and a file in its place leaves nothing.

**Cause.** `deleteStream` discarded only spools that had paused for a minute. A message's spool has no lease, unlike a file reply's, so it then waited ten minutes for `maxSpoolPause`. A stopped inbox or a backup kept it for longer.

**Fix.** A deletion gives the source's spools a lease of 10 s from their last sign of life, which the next sign lifts. One that has lapsed goes at once, and any other at a sweep. The cost is that a text which has just broken off stays for up to 20 s.
The first fix discarded them all at once. Its tester, a model, found that a deletion every 5 s then kept a slow text from ever being saved (`TestDeletingAStreamLetsATextThatStillMovesEnd`).

**Test.** `TestDeletingAStreamTakesAnUnfinishedText`.

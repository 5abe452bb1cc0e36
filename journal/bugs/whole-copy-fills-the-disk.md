# A whole copy needed room for both, and filled the disk

Status: fixed

**Found by** the tester of the replicas, a model.

**How it showed.** A replica that returned on an old disk with 1,150 MB of files grew to 2,092 MB, and halted for good.

**Cause.** Each piece got new slots, and its old ones were free only after a sync, which came at the end of the copy.

**Fix.** A replica syncs before it writes a piece, if 4 MiB of slots wait for that.

**Tests.** `TestPiecesThatAreWrittenAgainNeedNoRoomForBoth`.

**Cost.** At most one more sync for each 4 MiB that is replaced or deleted.

# Large messages under way used up the space kept for chat

Status: fixed

**Found by** the tester of the service's API (the script service/08).

**How it showed.** On a nearly full disk, 60 large messages at once took the room to 0. Small messages were refused, and so were all 60.

**Cause.** A spool was charged whole against `capacity`, but the disk's room is read afresh for each commit. So any number passed the check together, and later pieces could go down to zero.

**Fix.** What open spools are yet to write is taken off the disk's room, and each piece of a body too large for a loan is checked against the reserve.

**Test.** `TestLargeMessagesUnderWayLeaveTheDisksReserveForChat`.

**A second cause.** In about one run of three, the script's control still had a small message refused. With logging, the room fell from 68 MB to 0 within ten seconds in which 2 MB were written. The embedded store set space aside for rewriting a table only once its log had become one, which took 33 MB at a stroke. And while a compaction used that space, the same bytes were also missing from the disk, which took 33 MB more.
The store now counts a log as the table that it will be, and gives back to the room whatever its own unfinished or obsolete files take of the workspace (`TestFlushesAndCompactionsTakeNoRoom`).

**Cost.** `room` in the status falls by a body's whole size as it begins. On a disk that is the limit, each byte counts twice from when it is written until it is compacted, where it did so only from its flush.

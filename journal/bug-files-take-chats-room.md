# Large messages under way used up the space kept for chat

Status: fixed

**Found by** the tester of the service's API (the script service/08).

**How it showed.** On a nearly full disk, 60 large messages at once took the room to 0. Small messages were refused, and so were all 60.

**Cause.** A spool was charged whole against `capacity`, but the disk's room is read afresh for each commit. So any number passed the check together, and later pieces could go down to zero.

**Fix.** What open spools are yet to write is taken off the disk's room, and each piece of a body too large for a loan is checked against the reserve.

**Test.** `TestLargeMessagesUnderWayLeaveTheDisksReserveForChat`.

**Seen once.** In one of the script's runs, its control had one small message of 432 refused. On that disk of 1,000 MB the embedded store's estimate of its own workspace jumps by 68 MB, and a compaction takes up to 31 MB more, against a reserve of 80 MB. That is the likely cause, but the refusal did not come again under logging.

**Cost.** `room` in the status falls by a body's whole size as it begins.

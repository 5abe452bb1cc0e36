# Large messages under way used up the space kept for chat

Status: fixed

**Found by** the tester of the service's API (the script service/08).

**How it showed.** On a nearly full disk, 60 large messages at once took the room to 0. Small messages were refused, and so were all 60.

**Cause.** A spool was charged whole against `capacity`, but the disk's room is read afresh for each commit. So any number passed the check together, and later pieces could go down to zero.

**Fix.** What open spools are yet to write is taken off the disk's room, and each piece of a body too large for a loan is checked against the reserve.

**Test.** `TestLargeMessagesUnderWayLeaveTheDisksReserveForChat`.

**Cost.** `room` in the status falls by a body's whole size as it begins.

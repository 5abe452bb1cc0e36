# After a restore, new replies skipped a number and went backwards

Status: fixed

**Found by** the tester who checked the clients' record, a model.

**How it showed.** `replies --into` was stopped in a download, and the inbox was restored. The next replies came as 4, 2 and 5.

**Cause.** A whole batch claimed its numbers before any of it was shown, and the claims outlasted the replies.

**Fix.** A reply claims its number just before its handler is called. Files are downloaded under the numbers that they would get, and the call starts again if one gets another.
A reply keeps that number [unless its handler fails](reply-numbers-go-back.md).

**Not taken.** To drop the claims at a loss could give a second reply the number of one that a killed app had stored.

**Test.** `TestRepliesThatNoHandlerHadLeaveNoGapAfterARestore`.

**Cost.** Each file takes a write of the conversation's file, as each text did. One that a restore has moved to another number is downloaded from its start.

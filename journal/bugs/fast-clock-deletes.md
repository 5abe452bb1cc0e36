# A clock that was ahead deleted unread messages early

Status: fixed

**Found by** the review of what the project had admitted (K12). With `retention`, a clock that was set ahead aged the store by a day an hour.

**Cause.** The store's clock treated a jump like time spent stopped, even one that happened under its eyes.

**Fix.** The retention compares the machine's clock with one that nobody can set. On Linux that counts from the boot, through sleep and between processes. Elsewhere it counts within one process.
A jump is left out until it is as old as the retention. By then all that was dated before it is due, and nothing that was dated after it has been, so each message goes at its true age.

**Test.** `TestRetentionKeepsTimeWithinOneBoot`.

**Cost.** One more row in format 4, written at each sweep. A machine that starts with its clock behind and then corrects it keeps older messages longer by that much, and by at most one retention.

**A case that the fix missed.** The tester of the fix set the inbox's clock a day back for 35 s, and then put it right. A message with a retention of ten minutes was deleted after 4 s.
The store dates by a clock that follows a jump back at a day an hour, and the two jumps cancelled. Now the retention watches that clock, and a jump back cancels only earlier ones: `TestCorrectingASlowClockDeletesNothingEarly`.
Older messages are then kept longer, by 23 times as long as the clock was behind and by at most one retention.

That clock is read at each sweep, so a message from the last 10 s before the correction still went up to four minutes early. A stamp now follows the clock back only once a sweep has seen it fall (`TestAClockThatIsBehindOnlyBetweenTwoSweepsDeletesNothingEarly`).
The processes of a database follow it unevenly, so a jump stays in doubt 30 s longer for each other process (`TestProcessesThatFollowASlowClockUnevenlyDeleteNothingEarly`). A message from just after a jump can be that much late.

**Between boots.** A machine that starts with its clock a year ahead looks like one that was off for a year, and that time was still made up at a day an hour. Now it is left out like any other jump.
For a while it was believed if Linux called the clock synchronised, and so was the least of more than 64 jumps. [Neither is now](../stored-times.md#one-wrong-time-server).
The tests are `TestAMachineThatStartsWithItsClockAheadDeletesNothingEarly`, `TestManyStartsDoNotMakeAWrongClockBelieved` and `TestNoSequenceOfBootsDeletesEarly`. They replace the test that wanted the gradual making up.

The cost is that [the retention is later](retention-late.md) on a machine that is often off.

**Found by the tester of that fix.** One damaged bit in the row with the last reading failed every sweep after a restart, so nothing expired again. Now all earlier time is then in doubt, once (`TestADamagedReadingOfTheClockDelaysTheRetentionOnce`).

**Without a retention.** Another tester, a model, took the retention out after the clock had jumped a day ahead, and put it back 12 s later. A message with a retention of five minutes was gone after 36 s, on the real programs.
A remedy for [a late retention](retention-late.md) had dropped the last reading, and with it the jump. A retention that was set for the first time did the same, since nothing had watched the clock until then.
Now every sweep takes a reading, whatever the setting (`TestAClockThatLeaptWithoutARetentionDeletesNothingEarlyOnceOneIsSet`). So every store holds a digest of the machine's boot ID, and the lengths of up to 64 jumps or stops.

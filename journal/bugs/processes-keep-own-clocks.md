# One process's wrong clock deleted the others' messages early

Status: fixed

**Found by** the tester of the operator's tools, a model, on the real programs, in two ways. fde07fa shows both.

**How it showed.** Two processes shared a PostgreSQL database, with a retention of 60 s, and one's clock was a day ahead. A message that the other saved was deleted unread after 5 s.
With a clock that was 15 minutes ahead, every file that took 25 s to post was refused as busy, since the sweeps discarded its spool.

**Cause.** Each process dated rows by its own clock, and judged all rows by it.

**Fix.** Each transaction also reads the server's clock, and all processes date and judge by that. The guards against jumps now watch that clock.

**Test.** `TestOneProcessesWrongClockMakesNoMessageEarlyOrLate` and `TestTheClockIsTheServers`.

**Found by the tester of that fix,** a model. The server's clock was behind for 45 s, while one process was paused or between two sweeps. It never saw the jump, and deleted what the other had dated meanwhile.
A process that sees the dates go back now records how far in a row that all read (`TestAProcessThatMissedTheServersWrongClockDeletesNothingEarly`). What no process's sweep has seen stays uncovered, and sweeps are 20 s further apart for each further process.

**Cost.** On PostgreSQL a message's time is the server's, so that is the clock to keep right. Processes of an earlier release still go by their own.

**That row brought two bugs,** which a further tester found. It took the correction of a clock that was ahead for one that was behind, so a single process deleted nothing for as long as the error had been large. And a process subtracted its own, unrelated jumps from the shared one, and deleted early.
The row now holds only how far the dates are behind after the jumps ahead, its writer ignores it, and the others take it or their own doubt, whichever is larger (`TestAServersClockThatWasAheadMakesNothingLateAndHidesNoJumpBack`).

**The row was then replaced.** A fixer, a model, found with a random test of the store that it still deleted early: the correction of one slow spell cancelled the next, and a process that was paused through both saw no jump to report. Messages of 9 to 23 hours went under a retention of 24. It was not run on the real programs.
The row also made processes late after a clock had long been ahead. Counting only the depth, and heeding the row for one retention, still failed at seed 38.
The cause of all these was that each process kept a history of its own. Now each goes on from the last reading of any process. A reading records how much time has been counted, and from that the next process finds where the reading falls on its own clock. So a jump that any has seen is known to all, and the row of backdating is gone.

**What failed on the way.** While several processes follow a clock back, each at its own pace, the dates go to and fro. That filled the 64 jumps, and dropping the least deleted a message 18 minutes early. A jump ahead is now first joined with the one back that follows it.

**Tests.** `TestNoPauseBesideAWrongServersClockDeletesEarly` and `TestCorrectingAServersClockThatWasLongAheadMakesNoLaterMessageLate` fail with the row. The first passed once with 300 seeds, and `TestProcessesThatTakeTurnsKeepTheRetention` with 400.

**Cost.** A process that starts on another machine doubts the time since the last sweep, and now all do. What was saved while the clock was ahead is still [late](retention-late.md), in these tests by up to two and a half hours after errors of up to nine.

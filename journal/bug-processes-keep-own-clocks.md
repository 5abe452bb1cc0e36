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
By reading, a clock that is corrected after it was ahead for longer than the retention still makes other and restarted processes late. That belongs to [retention-late](bug-retention-late.md).

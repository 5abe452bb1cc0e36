# Near the limit, the service was cut off again and again

Status: fixed

**Found by** the runs in [several databases](../several-databases.md).

**How it showed.** On seven databases the service held a turn for over a second, lost its sessions to the other processes, and began again.

**Cause.** A process that was only slow looked the same as one that hung.

**Fix.** While it has a turn, a process names that session four times a second in a statement on its listening connection. The others give such a session 5 s, and any other still 1 s.

**Found in the fix** by its tester, a model: any failure closed the listening connection for half a second, so one lost turn could still cost the next. A failure now only has that connection tested.

**Test.** `TestAProcessThatLivesKeepsItsTurnForLonger` and `TestAFailureInOneLaneCostsNoSlowTurnInAnother`.

**Cost.** Up to four small statements a second for each process and database. A turn whose own connection is stuck, in a process that lives, holds up its lane for 5 s.
A listening connection that has gone silent is replaced 5 s after another has failed, and not at once.

**What else those runs saw** breaks no promise.

- One commit timed out, for a reason that was not found. The manual says that a call then gets `unavailable`, and is safe to retry. `TestACommitThatTimesOutCostsOnlyTime` stalls two busy databases until that happens, and nothing is lost or repeated.
- Processes that are 97% full push streams out as others dial again. The manual says that a newcomer takes the place of an idle connection, whose source is told.

The runs on many machines have not been repeated, so the fix is shown only with a turn that a test holds.

# A server could still hold its port after it had stopped

Status: fixed

**Found by** `TestMachinesWithANewPeersKeyRestartOneAtATime`, which failed once on a busy machine.

**How it showed.** An inbox that was opened again at once could not listen at its address for peers.

**Cause.** From reading: `accept.Serve` closed its listener in another goroutine, and returned as soon as `Accept` failed. That comes before the port is freed. A child process also holds the port between its fork and its exec, and we have not ruled that out for this run.

**Fix.** `Serve` waits for the close. Every server that is built on it gains.

A second test then failed alike. Five rigs could close their inbox before its `Serve` had begun, so that nothing closed the listener in time. They now wait for it, in `testkit.StartServing`.

**Test.** `TestThePortIsFreeOnceServeHasReturned`, which fails without the fix.

**Cost.** None.

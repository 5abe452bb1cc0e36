# With metrics off, `status` passed a relay that had died

Status: fixed

**Found by** the tester of the operator's tools. It exited with 0, and said that the relay gets traffic.

**Cause.** It knew of the process only through the metrics port, and took an unknown state for a good one.

**Fix.** Without metrics it tests the lock on the state folder. A relay that starts waits up to a second for that lock, so that the test cannot keep it out.

**Test.** `TestStatusTellsWhetherARelayWithoutMetricsRuns`.

**Cost.** A second relay on one folder is refused a second later.

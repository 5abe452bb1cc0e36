# Two tests of replicas ran out of time under the race detector

Status: fixed

**Found by** CI, whose step `race` failed three times running.

**How it showed.** `TestNobodyOnTheOtherMachinesNoticesAFailover` ran out of its minute with every source still making progress. In `TestSourcesAndServicesGetTheSameFromReplicas`, tests with large messages found no leader.

**Cause.** The host took a third to a half of the machine's time, and the rig wasted the rest. Pebble's disk in memory grows a file byte by byte, which under the detector took over half of a test's CPU and held up each large commit. Up to 24 machines also shared one process.
We first suspected our changes to the replicas. But the failover test failed alike on 34ab2e24, run side by side with the later code.

**Fix.** The replicas' tests use real files, in memory if there is room. That cut one test's CPU from 48 to 21 s. CI runs the failover's three cases one at a time, in a process of their own, where each took 20 to 29 s on a busy machine. No test's limit, workload or seed has changed.

`TestABackupChangesTheNumberOfMachines` had twice run out of time in a restore, so we guessed at a stop that hangs for its minute. In 133 runs on a busy machine it took 3.6 to 9.6 s. `TestASecondRestoreOfOneBackupServesOnlyOnceItHasReachedEveryShard` had once waited out its minute, and passed 25 runs. Neither is explained.

**Test.** The same two.

**Cost.** The step `race` takes longer on a quiet machine.

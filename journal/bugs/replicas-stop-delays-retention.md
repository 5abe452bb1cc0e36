# A stop of all replicas did not count towards the retention

Status: fixed

**Found by** the tester of an inbox's upkeep, a model.

**How it showed.** With a retention of 80 s and a stop of 100 s, about half of the messages stayed for 190 s, although no machine had been off.

**Cause.** A shard's saved reading of the clocks names only its leader's boot. The other machines placed it on their own clocks in the process's memory, so after a restart they took the stop for time between boots.

**Fix.** A machine notes beside its tokens what its own clock showed when it heard of the leader's reading. Its next process counts from there, but only for a reading that the same leader had taken by then.
A leader that has heard of no reading takes one before it serves. Otherwise it could date messages under a slow clock and stop before its first sweep, and the next leader would delete them early.

Keeping the whole of a machine's last reading was thought through and not built. An old one would count time that later leaders' slow clocks had left out of their dates.

**Tests.** `TestAStopOfAllReplicasCountsTowardsTheRetention` fails without the fix. `TestReplicasThatBootWithTheirClocksAheadDeleteNothingEarly` and `TestALeaderWithASlowClockThatNeverSweptMakesNothingGoEarly` guard the other side.

**Cost.** A write of 48 bytes to a tmpfs for each shard and sweep, and one commit for each shard at a start.

**Limits.** If the first leader after a stop has rebooted, or had not heard of the last saved reading, the stop [still does not count](retention-late.md).

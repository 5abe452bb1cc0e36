# Caution made a paused machine shed nearly all bulk

Status: fixed

**Found by** the model that measured [why goodput falls](stalls.md#without-the-cut). A network that was paused half the time carried 11 Mbit/s of 96, where it carried 27 without caution's cut.

**Cause.** A cautious node cut its limit whenever it was late, faster than it raised it in between. No shedding shortens a pause, so the cuts never ended.

**Fix.** The cut applies only while the node's machine is 80% busy, not counting stolen time, or once the node has not caught up for 200 ms. So a full machine acts as before.

**Test.** `TestPausesDoNotShedAllBulk` was the expected failure, and `TestStallsOnAFullMachineShedBulk` holds the other side.

**Cost.** A process that stalls briefly and often on an idle machine sheds less. [The older rules](bug-waits-under-overload.md) still shed for pauses.

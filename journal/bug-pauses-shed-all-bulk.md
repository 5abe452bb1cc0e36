# Caution made a paused machine shed nearly all bulk

Status: fixed

**Found by** the model that measured [why goodput falls](stalls.md#without-the-cut). A network that was paused half the time carried 11 Mbit/s of 96, where it carried 27 without caution's cut.

**Cause.** A cautious node cut its limit whenever it was late, faster than it raised it in between. No shedding shortens a pause, so the cuts never ended.

**Fix.** The cut applies only while the node's machine is 80% busy, not counting stolen time, or once the node has not caught up for 200 ms. So a full machine acts as before.

**Test.** `TestPausesDoNotShedAllBulk` was the expected failure, and `TestStallsOnAFullMachineShedBulk` holds the other side.

**The 27 Mbit/s have not been shown again.** These single runs of `peak` had 24 relays, offered 96 Mbit/s, and stopped the relays and client hosts half the time. Their four cores lost much of their time to the host.

| Users | Goodput before, Mbit/s | With the fix | With no cut at all |
| --- | --- | --- | --- |
| 1,600 | 7.1 | 9.0 | Not run |
| 1,600, in a busier spell | 5.9 | 5.9 | 5.4 |
| 300, with less chat | 1.2 | 1.9 | 3.4 |

In the second row chat's p99 was 5.3 s before and 10.6 s with the fix. In the others it was 1.2 to 1.5 s. The runs need repeating on a quiet machine.

**Cost.** A process that stalls briefly and often on an idle machine sheds less. [The older rules](bug-waits-under-overload.md) still shed for pauses.

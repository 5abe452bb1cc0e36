# Caution made a paused machine shed nearly all bulk

Status: fixed

**Found by** the model that measured [why goodput falls](../stalls.md#without-the-cut). A network that was paused half the time carried 11 Mbit/s of 96, where it carried 27 without caution's cut.

**Cause.** A cautious node cut its limit whenever it was late, faster than it raised it in between. No shedding shortens a pause, so the cuts never ended.

**Fix.** The cut applies only while the node's machine is 80% busy, not counting stolen time, or once the node has not caught up for 200 ms. So a full machine acts as before.

**Test.** `TestPausesDoNotShedAllBulk` was the expected failure, and `TestStallsOnAFullMachineShedBulk` holds the other side.

**That did not bring the 27 Mbit/s back.** These single runs of `peak` had 24 relays, offered 96 Mbit/s, and stopped the relays and client hosts half the time. Their four cores lost much of their time to the host.

| Users | Goodput before, Mbit/s | With the fix | With no cut at all |
| --- | --- | --- | --- |
| 1,600 | 7.1 | 9.0 | Not run |
| 1,600, in a busier spell | 5.9 | 5.9 | 5.4 |
| 300, with less chat | 1.2 | 1.9 | 3.4 |

In the second row chat's p99 was 5.3 s before and 10.6 s with the fix. In the others it was 1.2 to 1.5 s.

**Second fix.** Two older rules also took a pause for a lack of CPU. A late node remembered the rate that it had read as its limit, and a late client slowed its own bulk. Both now have the cut's condition.
`TestPausesAloneSetNoLimit` fails without the first. The second has no test of its own. These runs had 1,600 users on four cores, and the host stole time throughout.

| Build | Goodput, Mbit/s | Chat's p99, s |
| --- | --- | --- |
| The first fix, with no pauses | 90.7 | 0.66 |
| The first fix | 11.1, 12.1, 15.5 | 1.19, 1.25, 0.99 |
| No cut at all | 12.3, 16.2, 13.1 | 1.04, 0.97, 1.01 |
| The second fix | 36.4, 49.9 | 1.41, 1.15 |

Giving the same condition to the grants' quick cut, and to the queue that a late node reports, carried no more (41.4), with a p99 of 1.39 s.

**Cost.** A process that stalls briefly and often on an idle machine sheds less, and its chat shares the machine with that bulk. In those runs 4 and 12% of chat took over a second, against 1 to 6% before. [Other rules](waits-under-overload.md) still shed for pauses.

# A clean stop stalled shards if one replica was far away

Status: fixed

**Found by** a model that recorded real processes under faults.

**How it showed.** One of three machines was 150 ms from the others. When a near one was stopped, some shards took no write for 4 to 8 s, which is longer than after a kill.

**Cause.** The leader chose the far replica as its heir, and that one at once passed the lead on. The stopping replica stayed aside only while a peer said that it led, so it came in again during that second election, and then stopped. The others had to wait for its lease.

**Fix.** A stopping replica that has stepped aside stays so. It also prefers an heir that has not asked to rest, and the quicker of two such.
That last part came from a second reader. The test's author had raised its limit from 1.5 to 2 s for a run of 1.83 s, in which the far replica was the heir before it knew that it was slow. The limit is 1.5 s again, and the longest run takes 1.07 s.

**Cost.** None was found. In the simulation, the longest pause at round trips of 80, 150 and 250 ms fell from 3.0, 6.0 and 5.0 s in 40 seeds to 0.5, 0.7 and 1.1 s in 100.

**Test.** `TestAStopBesideAFarReplicaCostsAFewRoundTrips`.

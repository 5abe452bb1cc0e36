# A far replica that had been left out stayed out

Status: fixed

**Found by** a model that tested the replicas on real processes. No release had it.

**How it showed.** One machine was 550 ms from the other two. After a pause or a restart its replicas stayed `waiting` for good, and a later death of a near machine stopped every shard.

**Cause.** [Rule L2](../slow-uplinks.md) forgave a peer only once its echoes had stayed under 750 ms old. Two followers report every 250 ms, so an echo's age reaches the round trip and half a second more.
Three older faults then still stopped a shard at a death. A leader complained of a follower after 0.6 s, whatever its distance. A follower stepped aside on a single complaint if its leader then died. And Raft deposed each new leader whose first answers took over 0.8 s.

**Fix.** Lateness counts from what is usual for a peer (`distance.go`). That goes by its shortest round trip in the last 15 to 30 s, if that is about a second or less, or else by the stalls after which it answers promptly.
A leader waits for two such round trips before it complains, a follower needs two complaints, and Raft waits for a far peer that answers.

In the simulation a machine is paused or restarted, and another dies 20 to 30 s later. Each row had 60 seeds before, and 40 after.

| The machine's round trip, ms | Shards that stopped before, % | After |
| --- | --- | --- |
| 400 | 0 | 0 |
| 550 | 60 | 0 |
| 700, 850 and 960 | 100 | 0 |

On real processes, six runs at 550 ms and one at 700 then passed.

**What failed.** An allowance of one round trip was enough in the simulation, and failed in two of five real runs, since TCP takes further round trips for a burst.
One that followed the round trip within seconds took a congested line for a far one. Writes beside a line of 1 Mbit/s then waited for 14 s, where they had waited for 5 to 7.

**Cost.** Beside a far machine, a commit that is stuck waits for two of its round trips longer. A line that becomes far for good earns its allowance only after 15 to 30 s, and so does one that stays congested for that long. That was first a minute or two, in which a later model saw a death stop shards.
With syncs of 400 and 600 ms on one machine, a death still stopped 3 and 9 of 40 simulated shards, as [replicas-wait](replicas-wait.md) now says.

**Tests.** `TestAFarOrSlowReplicaComesInAgainAndOutlastsADeath` and `TestAFollowerStaysInIfItsLeaderDiesAfterOneComplaint`.

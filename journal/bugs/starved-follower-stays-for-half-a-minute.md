# A starved follower held up its shards for half a minute

Status: fixed

**Found** in a run of the full network, in which a host took 65% of one of the inbox's 30 machines.

**How it showed.** That machine gave up its leads after 4 s. But each commit still waited for it, so the whole network's p99 was 5 to 8 s until its copies moved, 30 s later. The moves took 2 to 4 s.

**Cause.** A machine's [account](../one-service.md#a-starved-machine-loses-its-copies) went by how long it had lagged, and not by what that cost.

**Fix.** Each process announces the shards that have kept a source waiting for 0.4 s. A machine that lags in such a shard for 6 s loses its copies.
With five processes, of which one was stopped for half of the time, receipts of 250 ms or more ended after 15 s in place of 35. Those are single runs of `bench/inbox/replicas.sh` with `STALL=500`.

**What failed.** A look at the lines once in each round missed those stalls, and gained nothing. A line now remembers its last long turn.

**Cost.** A shorter spell now moves copies, which then stay away for ten minutes. A restart still clears both accounts, as it did in that run when the machine's zone returned, so the machine gets copies again and must lose them anew.

**Tests.** `TestAMachineThatKeepsSourcesWaitingIsStarvedWithinSeconds` and `TestAProcessTellsOfAShardThatHasJustKeptASourceWaiting`.

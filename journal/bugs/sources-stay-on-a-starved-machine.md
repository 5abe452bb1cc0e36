# Sources stay on a starved machine

Status: fixed

**Found** in [run E](../one-service.md#run-e) of one service on 51 machines. Half of their CPU was idle, and yet the sources of 7 to 17 shards waited for up to a minute.
Of the seven that `status` named first, four had been led by a machine whose host took much of its time, and the other three had a copy on one. Such machines still used 0.5 to 0.8 cores after they had lost all their replicas.

**Causes.** We found three by reading. Runs of five and eight processes, one of which was stopped for half of the time, did not show the backlog, so we do not know each one's part in it.

1. A machine that gives up a lead still has that shard's 6,000 connections. But its [line](../lines.md) gave the shard only a 51st of the fixed flight, or 30 messages, once a commit took over 250 ms.
2. Only a connection with nothing to save was sent to another machine, and one with a backlog always has something.
3. A machine counted as slow only while one of its replicas did. Once it had lost them all for its slowness, it took its full share of the sources again.

**Fix.** A process's part of a shard's flight goes by its part of that shard's streams, if that is more than an even part. A slow machine also sends away the connections that wait in its lines.
A machine that has lost all its replicas for its slowness stays slow for as long as it gets none.

**Run F had those three fixes, and still had such waits.** Its processes logged their lines, which showed two more causes.

4. Streams followed a lead by about 12 a second, since each process took a hundredth of the new leader's room in case all 50 had streams for it. One kept 4,000 for two minutes, and its line was 1 to 4 s late where the leader's was 50 ms.
5. A machine's peers judge only its replicas, so one that was too slow for its sources did not count as slow.

A process with over a quarter of a shard's streams now takes a quarter of that room in each round. The fifth stays.

**Our fix for the fifth made things worse, and is gone.** A process counted as slow for 20 s once a line of its own had been a second late for two rounds, while the leader's had not (779aa432).
But the streams that it gave away made their new machines' lines late in turn. In run H all 51 came to count as slow, so none took streams home, and the share of streams at their leaders fell from 85% to 2%. Run G had shown the same for 40 s, which we missed.

**Run G had all five, and still had such waits, also on machines that kept their CPU.** A process that had just lost a lead had 1.5 MB under way and saved 0.2 MB a second, while the new leader's own sources waited 0.3 s.

6. A shard takes 8,192 small calls from other machines, and the router divided those evenly. Among 42 machines that is 195 each, which at 0.3 s is the rate that we saw. This was probably the main cause all along, and our runs of five and eight processes had shares of 1,000 or more.

A machine's share is now never under 2,048. We had blamed starved machines because only they give up leads.

**Cost.** A leader can have 2,048 calls waiting from each machine, where lines do not bound them first. A source that is moved sends its unsaved messages again. The others have more connections for ten minutes, even if the slow machine has recovered. The leader's peers together may give a shard twice the fixed flight, where they gave it once.

**Tests.** `TestOneOfManyMachinesMayHaveAShardsLoadUnderWay`, `TestStreamsSoonFollowALeadAmongManyProcesses`, `TestAShardWhoseCommitsAreSlowGetsWhatTheOthersLeave`, `TestOnlyASlowMachineSendsAwayASourceThatWaitsInLine` and `TestAMachineReportsItsSpeedOnceOneOfItsReplicasLags`.

# A slow machine keeps leading its shard

Status: open

**Found by** [running 400,000 users on 28 machines](replicas-on-machines.md#open). In three runs of three, a slow machine went on leading. Every `ReplyAll` waited for its shard, and connections grew until all machines' seats were taken.

**Cause.** A leader gives way if it is silent, or its state does not answer for 3 s, but not if it is only slow. A shard also returns to its first machine once that keeps up as a follower. `ReplyAll` returns only when every shard of its batch has answered.

**Way out.** Stop the slow machine, so that others lead its shards.

**What would mend it.** Replicas could compare how long their work waits, as they compare their free space, before one keeps or regains the lead. This has not been tried.

**Unexplained: a possible wrong answer.** In one of these runs, 45 to 60 s after a machine lost its power, 14 of the 21 users' programs ended because a recipient failed. Either a stream ended with an error, or a reply was repeated, out of order or changed: the benchmark hid which.
The inbox also refused sources as `forgotten`. The service sets no `Serial`, so a late repeat of its own is one candidate. One local try with a pause of 14 s did not show it, and no test does.

**Test.** `TestKnownBugSlowMachineKeepsLeading` delays the links of one of three machines by 100 ms, and gives it 10 s to hand over. It neither starves a CPU nor fills the seats.

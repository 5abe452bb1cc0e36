# A reboot stops a shard while another of its machines is dead

Status: open

**Found by** the model that wrote the replicas' guard against old disks. The manual admits it.

**How it shows.** One machine is dead, and a second reboots, or restarts on another system than Linux. Their shards wait until the first is back or replaced, or until the operator runs `inbox resume --without`. So do those of a machine that dies while another is [out](../gaps-and-pairs.md). One that is merely slow, or is being filled, [stays in](../slow-third.md).

**Why it is left.** The dead machine and the rebooted one may have confirmed a write that the third never got. If the rebooted one has come back on a disk from before that write, the two that run hold just what they would hold had there been no such write.
So going on would lose saved messages to one old disk and one crash. Only a counter that is written with each sync, and kept off both that disk and the peers, could tell, and an ordinary machine has none. Waiting loses nothing.

**The argument, checked** by a model that did not write it. It holds while any two machines may confirm a write. But two that have long missed the third could commit that it no longer counts. The one that keeps running would then have every write, and could refill the other after its reboot.
That moves the wait to the case in which this one dies and the third returns, and has not been tried. The argument does not cover a restart outside Linux, which only lacks a place in memory for its token.

**In a move,** a loss [needs no operator any more](move-turns-a-loss-into-a-wait.md), unless one of the four machines runs an earlier release, or the leaver is already out.

**After a move of a seat that was still empty,** the leader could go back just as it had told the leaver of the new roster, and nobody else. The stayers did not believe an empty replica's roster, so they waited for the retired leaver, and rare storms failed so. That is fixed.
An empty replica that retires now takes the origin of the store that told it, and a stayer believes it about the very move that its own log proposes (`TestStayersBelieveAnEmptyLeaverAboutTheirOwnMove`, `TestAnEmptyReplicaOfAnotherStoreFinishesNoMove`).

**Test.** `TestKnownBugReplicasWait`. The wait [after a clean stop](../gaps-and-pairs.md#a-clean-stop-keeps-the-pair) had another cause, and is fixed.

**Other waits.**

- If the leader dies while a follower [catches up](../catching-up.md), writes wait for that to end, since each needs two disks (`TestKnownBugReplicasWaitForOneThatCatchesUp`).
- A line that turns slow or flaps [can pause writes](../slow-uplinks.md#shorter-pauses) for over 3 s, and for up to 4.8 s in 2,100 runs (`TestKnownBugReplicasWaitBesideASlowLine`).
  On real processes with an outgoing line of 1 Mbit/s, `bench/blackbox/failover.sh 1 'slow line'` shows it too. In one run the new leaders came after 3.2 to 3.9 s.
  In three runs, a call that writes to every shard took up to 2.6, 3.2 and 7.8 s at the sound machines. That machine's own sources [now leave it](sources-stay-behind-a-slow-line.md).
  In six later runs the slowest receipt took 4.5 to 6.1 s, and such a call, which is several commits in a row, 4.5 to 7.9 s. Lateness takes a second or more to show, and the last lease two more to run out. The slow machine's word that it has stepped aside queues on its line.
  Refusing a lease to a leader from round trips of 0.5 s halved the simulated runs over 3 s for a growing queue, from 60 to 34 of 200. It was not shown to help on real processes, and was left out.
- Leases grow with the round trips, up to 6 s, since one that ran out just as the third died would stop the shard. So a death just after a slow spell can cost 7 s (`TestKnownBugReplicasWaitAfterASlowSpell`).
- A replica whose syncs take about half a second is out at times, so a death can then stop its shard (`TestKnownBugReplicasWaitBesideAVerySlowDisk`).
- A machine that goes back twice can leave [two rival entries](../gaps-and-pairs.md). Either may have been committed, so the shard waits until one replica is emptied (`TestKnownBugReplicasWaitBetweenTwoRivals`).

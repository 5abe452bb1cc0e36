# A reboot stops a shard while another of its machines is dead

Status: open

**Found by** the model that wrote the replicas' guard against old disks. The manual admits it.

**How it shows.** One machine is dead, and a second reboots, or restarts on another system than Linux. Their shards wait until the first is back or replaced, or until the operator runs `inbox resume --without`. So do those of a machine that dies while another is [out](../gaps-and-pairs.md). One that is merely slow, or is being filled, [stays in](../slow-third.md).

**Why it is left.** The dead machine and the rebooted one may have confirmed a write that the third never got. If the rebooted one has come back on a disk from before that write, the two that run hold just what they would hold had there been no such write.
So going on would lose saved messages to one old disk and one crash. Only a counter that is written with each sync, and kept off both that disk and the peers, could tell, and an ordinary machine has none. Waiting loses nothing.

**The argument, checked** by a model that did not write it. It holds while any two machines may confirm a write. But two that have long missed the third could commit that it no longer counts. The one that keeps running would then have every write, and could refill the other after its reboot.
That moves the wait to the case in which this one dies and the third returns, and has not been tried. The argument does not cover a restart outside Linux, which only lacks a place in memory for its token.

**In a move,** the shard is a pair from when the leaver steps aside until the newcomer has met both stayers. A stayer that is lost just then stops the shard, since the other may have gone back with its memory, and neither leaver nor newcomer could tell.
Most of that time had another cause. A peer seems well for half a second after it is cut off, and moves went on beginning. A leaver now steps aside only once both stayers have answered it anew.
In the simulation, a cut used to stop the shard from 550 ms before a move was asked for until 75 ms after, and now does only in those 75 ms. A real newcomer's start makes that longer.
To close the rest, the newcomer would need both stayers' leases before the leaver gives up its own, and the leaver would have to hear of its own move. That is another protocol, and has been neither modelled nor built.

Two shortcuts fail. If the newcomer may come in on one stayer's answer, the model loses a write (its mutant `M4-one-stayer`). Nor does it help to commit nothing until the newcomer is in, since the stayers must do without a dead newcomer in the end.
They then confirm a write, one dies, and the other goes back to the moment of the move. A newcomer that was only cut off cannot tell that from a death during the move, unless it had a lease before the move began.

**After a move of a seat that was still empty,** the leader could go back just as it had told the leaver of the new roster, and nobody else. The stayers did not believe an empty replica's roster, so they waited for the retired leaver, and rare storms failed so. That is fixed.
An empty replica that retires now takes the origin of the store that told it, and a stayer believes it about the very move that its own log proposes (`TestStayersBelieveAnEmptyLeaverAboutTheirOwnMove`, `TestAnEmptyReplicaOfAnotherStoreFinishesNoMove`).

**Test.** `TestKnownBugReplicasWait` and `TestKnownBugReplicasWaitInAMove`. The wait [after a clean stop](../gaps-and-pairs.md#a-clean-stop-keeps-the-pair) had another cause, and is fixed.

**Other waits,** which no expected failure shows. If the leader dies while a follower [catches up](../catching-up.md), writes wait for that to end. A machine whose incoming links flap [put off an election](../slow-uplinks.md) for up to 10.6 s in 100 seeds.
A machine that goes back twice can leave [two rival entries](../gaps-and-pairs.md), and the shard then waits until one replica is emptied.

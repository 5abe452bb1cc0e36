# Sources stayed on a machine whose line was slow

Status: fixed

**Found by** `bench/blackbox/failover.sh 1 'slow line'`, which holds one machine's outgoing line to 1 Mbit/s.

**How it showed.** The shards had new leaders after about 3 s, but that machine's own sources waited for up to 15 s.

**Cause.** Their calls queued on the slow line, while their pings were answered, so they used up all their patience. A slow machine sent away only connections that were idle or in its lines, and not those with a call under way.

**Fix.** A replica counts as *delayed* once its round trips to both peers have taken over a second for 0.8 s, while theirs to each other have not. A machine most of whose replicas are delayed sends away every source that waits, up to 1,250 a second, and each only once in a spell.
In three runs the longest waits fell from 13.6, 14.8 and 15.0 s to 4.4, 4.4 and 6.9 s, with a draft that acted half a second sooner.

**What failed.** That draft also fired for a moment when all three lines turned slow together, since the peers' last reports were then old.
The first fix also sent a source away each time that it came back. A model that tested it let exits reach only that machine, and most sources then got no receipt.

**Cost.** Each such source makes a new connection, and sends its unsaved messages again. [The shards' own pause](replicas-wait.md) is unchanged.

**Tests.** `TestOnlyTheMachineWithTheSlowLineFindsItselfDelayed` and `TestBehindASlowLineOnlySourcesThatWaitAreSentAwayAndOnlyOnce`. Only the script joins the two.

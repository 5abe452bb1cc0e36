# An empty disk let a machine that a restore left out undo it

Status: fixed

**Found by** the tester of backups, moves and upgrades, a model. Two machines were restored, and one of those then lost its disk. It copied from the third, and later overwrote the only copy of 12 confirmed messages.

**Cause.** An empty replica took both peers for its own, though they were foreign to each other, and voted for the longer log. It kept both links after it had taken an origin, and a snapshot could change any replica's origin.

**Fix.** An empty replica takes no part while its peers hold different stores, and `status` says what to do. It greets both anew whenever it takes an origin. [No snapshot changes an origin](earlier-store-overwrites-a-new-one.md).

**Test.** `TestAnEmptyReplicaDoesNotChooseBetweenTwoStores`.

**Cost.** After these two faults the shard waits for its operator.

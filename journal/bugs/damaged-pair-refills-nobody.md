# Two damaged replicas never refill an empty third

Status: open

**Found by** a model that tested the replicas, by reading. Another then showed it in a test.

**How it shows.** Two replicas of a shard each have one damaged block, in different rows, and the third has lost its disk. The third stays `recovering`, although each row is sound on one of the others.

**Cause.** A replica is refilled with the whole state of one peer, and neither peer can read all of its own.

**Does it break a promise?** Yes: that an empty disk catches up. It takes three faults, and `status` names the damage.

**Why it stays.** A copy would have to join pages from two replicas, which have applied different entries. No fix has been tried.

**What to do.** Refill a damaged replica as soon as `status` names it. Once both are damaged, delete the messages that cannot be read, or restore a backup.

**Test.** `TestKnownBugDamagedPairRefillsNobody`

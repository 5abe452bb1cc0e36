# A deleted file stayed on every replica after a broken forward

Status: fixed

**Found by** a model that recorded the core under faults. A machine was killed while it sent an attachment on to another shard. A minute after everything had been deleted, all three machines and a new backup still had the copied part.

**Cause.** The copy belongs to no stream, so no deletion reached it, and only its own process discarded it. Unlike a posted file's spool it had no lease, and so stayed for 10 to 19 minutes.

**Fix.** The copy has the same lease, so a sweep erases it 10 s after its process has gone.

**A fault of the fix,** which a model that tested the operator's tools found by reading. A machine of the seventh release renews no copy, so beside an upgraded leader any copy of over 10 s was swept. Until all are upgraded, the lease now begins with the first renewal (`TestACopyThatAnEarlierReleaseMakesHasNoLease`).

**Cost.** A forward that lasts over 2 s renews each of its copies that often.

**Test.** `TestTheCopyOfAFileLastsOnlyAsLongAsItsProcess`.

# One kill during a large commit stops a shard for good

Status: fixed

**Found by** the tester of replicas on slow links, a model.

**How it showed.** With `memory` at 256 MiB and 16 shards, the leader was killed during a reply of 4 MB. The shard gave 503 until `memory` was raised, even after restarts.

**Cause.** A follower with a full log dropped all entries, even the new leader's empty one. So the large entry was never committed, and only committed entries can be cut. The same kept an entry from being replaced.

**Fix.** A follower refuses entries only while a cut is coming that will make room.

**Test.** `TestAnUncommittedEntryThatFillsTheLogsStopsNothing`.

**Cost.** A follower's log can pass its limit by what its leader has yet to commit.

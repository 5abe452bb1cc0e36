# An overloaded machine erases late

Status: open

**Found by** `bench/blackbox/replicas.sh 7 --harsh` on a machine whose load average was about 95. Deleted text stayed in replicas' files for up to 47 s. A run of 100 s earlier that hour kept none for over 9 s.

**Cause.** Not isolated. The status said that a disk did not answer, and erasing needs many syncs. A sweep also waits for all of a machine's shards, so the slowest puts off the others' next erasing.

**What would mend it.** Each shard could sweep by itself, and an erasing could make fewer syncs. Neither has been tried.

**Test.** `TestKnownBugSlowDiskErasesLate` shows the wait for the slowest shard.

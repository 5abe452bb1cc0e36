# Replicas passed their memory while a machine was down

Status: fixed

**Found by** the tester of the replicas, a model.

**How it showed.** With `memory = "256 MiB"`, six shards and one machine dead, the other two took about 340 MiB after 361 MB of replies.

**Cause.** Each replica kept up to 64 MiB of log in memory for the absent peer, and notes of 200,000 keys. The budget counted neither.

**Fix.** The budget gives them up to an eighth of `memory`, and each replica's limits shrink to its share. The default `memory` grows to match.
What may wait to be copied to a returning peer no longer shrinks below 8 MiB with the log, or a full window could end every snapshot.

**Tests.** `TestWhatIsKeptForAbsentPeersFitsItsMemory` and `TestTheBudgetCountsTheReplicasLogs`.

**Cost.** A replica with `memory` set allows fewer connections, by one for each 1.5 MiB of it at most. With little memory, logs are cut more often and a returning machine needs a snapshot sooner. The effect on speed was not measured.

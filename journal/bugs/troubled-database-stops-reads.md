# A silent or full database stopped reads that it need not have

Status: fixed

**Found by** the testers of the clients' record and of sealed tips and tokens, both models.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With one database silent, reading another took 9 to 14 s. | The calls that waited held all the memory for pages. | One shard's calls may hold only a part of it. A consumer's request no longer shares memory with posted replies. |
| On a full PostgreSQL disk, every read got 503. | News that found no room failed its transaction, and each later one tried to make up for it. | Such a transaction counts, and the news stays owed. |
| Some reads got `full`. | They shared a commit with writes. | They are run again alone. |
| On a full disk after a restore, a valid token got 503. | The check failed if it could not drop a revoked token. | It refuses that token, and drops it later. |

**Tests.** `TestCallsThatWaitForOneShardLeaveMemoryForAnothersPages`, `TestNewsThatFindsTheDiskFullFailsNoTransaction`, `TestAReadThatSharesACommitOutlastsAFullDisk` and `TestARevokedTokenThatAFullStoreCannotDropShutsNoOtherOut`.

**Cost.** With the default memory, a process reads two large pages of one shard at a time, where it read eight. A small `memory` now gives pages 36 MiB, not 24, since the tester of this fix found none left there. The memory for writes is still shared.

**Several shards without a leader** still took all the memory for pages, so a sound shard's read waited 5 s for each call ahead of it. A call now waits for its shard's leader before it takes any (`TestACallThatWaitsForALeaderHoldsNoMemoryForPages`). One that began just before its leader fell silent still holds its page for up to 5 s.

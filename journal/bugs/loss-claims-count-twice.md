# `loss_claims` counted one source several times

Status: fixed

**Found by** the model that listed the known bugs.

**How it showed.** After a restore, a source counted once at each process that it asked, and again after a restart. An earlier release's source counted at each attempt.

**Cause.** Each process kept the claims that it had counted in its own memory.

**Fix.** The commit that counts a claim also notes it in the store. Anyone can name a stream that the store lacks, so all those share 65,536 rows, and one of them counts again only if another has taken its row between two of its attempts.

**Test.** `TestALossCountsOnceWhicheverProcessesHearOfIt`.

**Cost.** One small row for each stream that has claimed a loss.

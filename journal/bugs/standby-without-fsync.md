# A standby with fsync off confirmed commits

Status: fixed

**Found by** the tester of the clients' record, a model, whose script cuts the power of all three servers and promotes a standby.

**Cause.** The inbox checked only the primary's `fsync`.

**Fix.** A commit counts only once a standby has itself said, after the commit, that it holds it and has `fsync` on. That one rule also covers a standby that is [in doubt](slotless-standby-confirms.md).

**What failed.** The first fix refused the whole database, even for a standby that could confirm nothing, as its tester, a model, showed. The second asked the standbys every 10 s, so commits counted until then, and for good if the standby did not answer.

**Tests.** `TestAStandbyThatTurnsFsyncOffConfirmsNothing` and `TestCommitsCountOnAnotherStandbyWhileOneHasFsyncOff`.

**Cost.** Each commit takes a round trip to a standby, and each process keeps a connection to each. A process that reaches no standby gives no receipts.

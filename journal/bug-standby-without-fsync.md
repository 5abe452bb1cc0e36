# A standby with fsync off confirmed commits

Status: fixed

**Found by** the tester of the clients' record, a model, whose script cuts the power of all three servers and promotes a standby.

**Cause.** The inbox checked only the primary's `fsync`.

**Fix.** Such a standby is [in doubt](bug-slotless-standby-confirms.md), so each commit must be seen on another. The first fix refused the whole database, even for a standby that could confirm nothing, as its tester, a model, showed. The primary shows no sign of a standby's reload, so each process also asks the standbys every 10 s. Commits can count until it next does.

**Tests.** `TestAStandbyThatTurnsFsyncOffConfirmsNothing` and `TestCommitsCountOnAnotherStandbyWhileOneHasFsyncOff`.

**Cost.** A connection from each process to each standby every 10 s.

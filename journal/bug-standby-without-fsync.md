# A standby with fsync off confirmed commits

Status: fixed

**Found by** the tester of the clients' record, a model, whose script cuts the power of all three servers and promotes a standby.

**Cause.** The inbox checked only the primary's `fsync`.

**Fix.** A [comparison](standbys-compared.md) fails while a standby that receives the log has it off. The primary shows no sign of a standby's reload, so each process also asks the standbys every 10 s. Commits can count until it next does.

**Test.** `TestAStandbyThatTurnsFsyncOffConfirmsNothing`.

**Cost.** A connection from each process to each standby every 10 s.

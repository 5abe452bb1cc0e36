# A restart forgets that a key has signed twice

Status: fixed

**Found by** the model that listed the known bugs, in the threat model.

**How it showed.** Once the authorities that had seen contradicting votes were restarted, as for an upgrade, `authority status` and the alert called a stolen key sound.

**Cause.** The report was only in memory.

**Fix.** It is also an empty file beside the log, one for each member at most.

**Test.** `TestAMemberNoticesAnotherProcessWithItsKey` opens the log again.

**Cost.** An operator who has found a harmless cause must delete that file.

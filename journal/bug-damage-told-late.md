# A source heard of damage only once the operator deleted its message

Status: partly fixed

**Found by** the model that listed the known bugs, by reading.

**How it showed.** The inbox knew that it could not read a saved message or file, and its source was told nothing.

**Cause.** Only a deletion gave the body up.

**Fix.** A lone store, or one in PostgreSQL, gives it up as soon as a read or a backup fails. Our first form then refused the repeat of a source that had no receipt, so a repeat now takes that back.

**What stays.** Replicas still tell the source only at the deletion, and hold the stream's later messages until that or an acknowledgement. They may be damaged in different parts, and a leader cannot ask its peers for a piece, so it does not know that the body is lost. `TestKnownBugDamageToldLate` shows it.

**Tests.** `TestASourceIsToldOfDamageOnceAndBeforeAnyDeletion`.

**Cost.** After a read error that passes, a source is asked to send again what the inbox still has.

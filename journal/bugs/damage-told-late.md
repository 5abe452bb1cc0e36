# A source heard of damage only once the operator deleted its message

Status: fixed

**Found by** the model that listed the known bugs, by reading.

**How it showed.** The inbox knew that it could not read a saved message or file, and its source was told nothing.

**Cause.** Only a deletion gave the body up.

**Fix.** A lone store, or one in PostgreSQL, gives it up as soon as a read or a backup fails. Our first form then refused the repeat of a source that had no receipt, so a repeat now takes that back.

Replicas may be damaged in different parts. So their leader has all three read the piece that failed, and gives the body up only if each finds it damaged. One that is away, or of an earlier release, may still have it.
Our first form took a change of leader during that check for a sound piece, so the call is now repeated.

**Tests.** `TestASourceIsToldOfDamageOnceAndBeforeAnyDeletion`, `TestReplicasTellOfAFileThatNoneCanReadBeforeAnyDeletion`, `TestATextThatNoReplicaCanReadHoldsUpNoOther`. `TestReplicasDoNotGiveUpAFileOfWhichEachPieceIsLeft` holds the other side.

**Cost.** After a read error that passes, a source is asked to send again what the inbox still has.

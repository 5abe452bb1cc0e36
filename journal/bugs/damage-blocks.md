# One damaged body held up its stream, every backup, or the start

Status: fixed

**Found by** the model that listed the known bugs, by reading.

**How it showed.** A damaged text hid the later ones of its stream, and any damaged body failed `inbox backup`, until the operator deleted it. A `PIECES` that had lost its end kept the inbox from starting.

**Cause.** Each took damage for a reason to stop, though only one body was lost.

**Fix.** Consumers and the reading commands go on past such a text, and name it. A backup has an empty piece in place of a damaged one, which reads as damaged after a restore too. A lone store lengthens a short `PIECES`, so that its checksums fail only the lost bodies.
We first meant to leave the piece out, but a reader takes an absent piece for a message that has just been deleted. An empty `PIECES` is still refused, since it has probably been left out of a copy. [A damaged table](damage-stops-deleting.md) still fails a backup.

**Tests.** `TestADamagedMessageHoldsUpNoOtherAndIsNamedUntilItIsDeleted`, `TestReadingGoesOnPastADamagedTextAndItsSourceIsTold`, `TestABackupHasAllButADamagedTextAndNamesThat` and `TestAShortFileOfPiecesFailsOnlyWhatItHasLost`.

**Cost.** A text that a repeat mends may reach a consumer after later ones. An earlier release refuses a backup that leaves something out.

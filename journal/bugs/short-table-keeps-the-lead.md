# A leader whose table was cut short kept the lead

Status: fixed

**Found by** the tester of the replicas, a model.

**How it showed.** Reads gave 503 with the text "EOF" while two replicas were sound, and `status` showed nothing wrong.

**Cause.** Only Pebble's corruption errors and `EIO` counted as damage. A short read is a plain `io.EOF`, and file systems report their own corruption with other codes.

**Fix.** Every failed read of a table reaches Pebble as corruption, and any error of a read of `PIECES` counts too. That replaced the code that fenced unreadable tables.

**Tests.** `TestATableThatLosesItsEndWhileOpenIsDamaged`.

**Cost.** None.

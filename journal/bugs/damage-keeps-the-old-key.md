# A damaged piece keeps PostgreSQL's old key

Status: fixed

It went [with PostgreSQL](../postgres-goes.md), since no store has a key for its rows now. `inbox import` takes a damaged piece from a standby (`TestImportTakesADamagedPieceFromAnotherHostOrLeavesItOut`). The rest describes the sixth release.

The tester of the libraries' contracts, a model, suspected it from the code. A test changed one piece in the database, and the daily renewal of the rows' key then failed. So whoever had the inbox's folder could read deleted rows for more than a day.

**Cause.** `reseal` stops at a row that it cannot open, and the old key goes only once every row has the new one.

**Fix.** To pass over the piece would erase the only key of a sound copy that a standby may hold. So the renewal asks every server in the URL, and seals the first sound copy in the piece's place.
It passes over one only if all show it damaged, and fails as before while one does not answer or a standby is not named. That costs nothing without damage.

**Tests.** `TestARenewalMendsAPieceFromTheStandby` and `TestAPieceThatEveryServerHasLostKeepsNoOldKey`.

**What stays** (`TestKnownBugDamageKeepsTheOldKey`). Any other row that does not open may mean a wrong key, so it still stops the renewal, as does a page that the server cannot read. To mend such a row from a standby is left to try.

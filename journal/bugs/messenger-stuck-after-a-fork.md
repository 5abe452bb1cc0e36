# The messenger was stuck for good after `user.json` came back from a backup

Status: fixed

**Found by** the tester of the clients, a model, by reading.

**How it showed.** Every run ended with "the inbox holds a different message under this number".

**Cause.** It stored the state after a loss, but not after `ErrForked`.

**Fix.** It stores the state and resumes after either, as often as need be.

**Test.** `TestAUserGoesOnFromAnOldCopyOfTheirFile` failed before.

**A wrong lead.** After a `LostError` from `overflow.empty`, `serve` read on, and its next `add` could overwrite `overflow.json`. But only the last trim there returns that error, when the file holds no letter,
and `TestLettersThatAreSetAsideOutlastARestore` passed on the old code. `serve` now empties the file before each page all the same, so such an error at its start no longer ends it.

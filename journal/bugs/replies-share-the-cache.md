# A caller's change to a returned body reached the source

Status: fixed

**Found by** the tester of the service's API (the script service/03).

**How it showed.** A service that embeds the inbox wiped a body from `Replies`, and the source got zeros.

**Cause.** A decoded record shares its bytes with the embedded store's cache, and `Replies` passed them on.

**Fix.** A reply's body is copied as it leaves the transaction. Messages and pieces are read outside transactions, where the database already copies.

**Test.** `TestACallerMayChangeTheBodiesThatItIsGiven`.

**Cost.** A copy of up to 4 KiB for each reply that is read.

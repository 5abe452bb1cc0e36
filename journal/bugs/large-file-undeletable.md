# A large file could never be deleted from PostgreSQL

Status: fixed

**Found by** the tester of PostgreSQL (the script postgres/06).

**How it showed.** On a disk of ordinary speed, every deletion of a file of 1,950 MB got 503 after 10 s, and held up its lane meanwhile.

**Cause.** One transaction deleted all the pieces, which writes as much log as the file is large.

**Fix.** A transaction deletes at most 8 MiB of pieces from a shared database, of one body or of many. What remains is listed as left over, and is deleted in further steps. A call of the service returns once those are done. If a source caused the deletion, or the process dies, the next sweep does them.

**Test.** `TestNoTransactionDeletesMuchOfAFile`.

**Cost.** One commit for each 8 MiB. The room is given back at the first, so the database can briefly hold more than `capacity`.

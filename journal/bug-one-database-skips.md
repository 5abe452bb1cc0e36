# With one PostgreSQL database, two restores made the service skip a message

Status: partly fixed

**Found by** reading, and shown by the tester of the operator's tools. The service reads a restored dump that was made under load, a later dump is restored, and the service never gets a message that the later one holds.

**Cause.** Lanes commit at the same time, so a dump can hold a cursor and lack an earlier one. The service read across that hole, and the later dump knew its cursor.

**Fix.** Each term records how far every tally had come as it began, and the ledger keeps that. A copy that has an entry in the hole of another is [renumbered](bug-databases-skip.md).

**What is left.** If the folder goes back with the second dump, nothing recalls the first. That is the rest of [databases-skip](bug-databases-skip.md).

**Test.** `TestAHoleInADumpMakesNoReaderSkip`.

**Cost.** One row, one commit at the first read of each term, and 160 bytes for each term. If the search for a hole passes 32 pages, the log is renumbered without proof.

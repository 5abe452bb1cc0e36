# With one PostgreSQL database, two restores made the service skip a message

Status: fixed. [Consumers](../consumers.md) have replaced the patches below, and mended what those left.

**Found by** reading, and shown by the tester of the operator's tools. The service reads a restored dump that was made under load, a later dump is restored, and the service never gets a message that the later one holds.

**Cause.** Lanes commit at the same time, so a dump can hold a cursor and lack an earlier one. The service read across that hole, and the later dump knew its cursor.

**Fix.** Each term records how far every tally had come as it began, and the ledger keeps that. A copy that has an entry in the hole of another is renumbered.

**Found in the fix** by its tester, a model, with the script break-reading/06. The lane that starts a term recorded the database's head as its own, which hid any hole in that lane. It now records its own row.
A process with another folder could also accept the later dump for all. Each now compares it with its own ledger.

**The Bookmark.** With several databases, a `Bookmark` took the returned message for read, if a few dozen others followed it in the first dump. It told up to 20 writers apart, and each database has 16.
It now keeps the last cursor with each remainder by 144, 160 and so on to 256, packed as varints. A stretch that was stored as a list keeps the old divisors, since the new ones would make it repeat. This was found by reading, and has been shown only in a unit test.

**What is left.** If the folder goes back with the second dump, nothing recalls the first. That is the rest of databases-skip.

**Tests.** `TestAHoleInADumpMakesNoReaderSkip` and `TestABookmarkKnowsAHoleInAnyWritersCursors`.

**Cost.** One row, one commit at the first read of each term, and 160 bytes for each term. If the search for a hole passes 32 pages, the log is renumbered without proof.
A Bookmark grows by up to two kilobytes at a restart, where it grew by one, so the limit in `TestABookmarkStaysSmall` is doubled.

# A database of format 3 that was down at the start could skip a step of its upgrade

Status: fixed

**Found by** the tester of the operator's tools, by reading. A test confirmed it: a file that its source had not fetched was never listed as such, so it could count as taken.

**Cause.** Any first transaction raises the header's format, but only the one that opens the database noted that the listing was due. That one also waited for all the other databases.

**Fix.** The transaction that raises the format makes the note, and a database is opened as soon as it answers.

**Test.** `TestAFormat3DatabaseThatWasDownAtTheStartListsItsUnfetchedFiles`.

**Limit.** The listing begins up to half a second after the database is back. A reply that the earlier release deleted unread shows as taken if its source connects first.

**Cost.** None.

# With several databases, a restore made a reader skip a message

Status: partly fixed

**Found by** the testers of the stores and of PostgreSQL (the scripts stores/01, stores/k4 and postgres/10). A saved message was never given to the service, and its next trim deleted it.

**Causes and fixes.**

1. A restored database started after the others' heads, though only their floors showed how far the reader had been. It now heeds both.
2. A term covered the cursors that it leapt over while it followed another database, so a lost cursor passed for known. A leap of over 2^20 now ends the term.
3. The service could read past a message while an older copy lacked it. When it came back, every database knew the cursor.
   The inbox now notices a restore: PostgreSQL names its copy of the table, and each database records the terms in which the others were read.
   Every older cursor is then refused until the log has been given that far again from 0.
4. A Bookmark's stretch stood for every database's cursors. It now keeps the last cursor with each remainder, for every possible number of databases.

**What did not work.** A `place` with a cursor for each database is exact, but does nothing for a service that sends a number. Moving the returned messages to the log's end gives them new
cursors, and breaks a stream's order. Comparing floors takes a crash between two databases' commits for a restore.

**What is left.**

- Two programs that both show a bare cursor cannot be told apart, so the first to read again from 0 clears the doubt for both. A second reader must pass `restored`, as `inbox follow` does.
- If every database comes back from its server's own files, from the same term, nothing records that anything happened in between. Dumps are noticed.
- Under wrong clocks, two copies' terms can overlap by chance.
- By reading: a dump under load can hold a message and lack another lane's earlier one. A bare cursor on one database skips that one if the service was behind the dump, reads its end after a restore and nothing newer, and a later dump is then restored.

**Tests.** `TestAServiceSkipsNothingWhicheverDatabasesAreRestored` restores any of up to three databases at random. On fde07fa it fails for two and for three, with a cursor and with a Bookmark.
`TestAMessageThatComesBackBehindTheServiceIsRead` and `TestADatabaseDoesNotKnowTheCursorsThatItLeaptOver` fail there too. `TestTheOtherDatabasesNoticeARestore` and `TestAnotherReaderDoesNotHideARestoreFromTheService` cover the rest.

**Cost.** One more row in each of several databases. The first read of a term makes up to two more commits in each, and each page that is read again makes one. Restoring any database has the service read from 0.

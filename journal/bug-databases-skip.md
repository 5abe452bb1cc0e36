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

The tester of that fix then lost a message in three more ways.

5. The page that cleared the doubt never reached the service, which showed its old cursor again (the script break-reading/02). A refused cursor now stays in doubt until the reader has asked for the page that begins with it.
6. The server came back from its own files, so no database recalled the older copy's run (break-reading/04). The folder's ledger now recalls the terms too.
7. An operator looked at the log first, which cleared the doubt (break-reading/05). Only a second reader could pass `restored`, since a trim did not take it. Now every reader can, and the manual's steps do.

The tester of those repairs found a gap in 5 (the script second-inbox/02). Only the last refused cursor was kept, so a trim through an earlier one took its place, and a lost page cleared the doubt again.
The last 32 are now kept, which `TestARefusedTrimLeavesTheReadersCursorInDoubt` needs. Repair 7 brought [a false refusal](bug-stream-cursor-refused.md).

**What did not work.** A `place` with a cursor for each database was not built. It does nothing for a service that sends a number, and the cursor with `restored` is as exact wherever the restore is noticed. Moving the returned messages to the log's end gives them new
cursors, and breaks a stream's order. Comparing floors takes a crash between two databases' commits for a restore.

**What is left.**

- Two programs that both show a bare cursor cannot be told apart. A look from 0 and then the service's old cursor are the very requests of one reader that has gone back. To refuse them once would fail every program that pages from 0. The script break-reading/05 still shows it.
- If the folder goes back too, and every database comes back from its server's own files or from dumps made by fde07fa, nothing records that anything happened in between. Only a `place` would cover that.
- A program without `restored` can skip if it loses a page after 32 other cursors have been refused since its own.
- Under wrong clocks, two copies' terms can overlap by chance.
- By reading: a dump under load can hold a message and lack another lane's earlier one. A bare cursor on one database skips that one if the service was behind the dump, reads its end after a restore and nothing newer, and a later dump is then restored.

**Tests.** `TestAServiceSkipsNothingWhicheverDatabasesAreRestored` restores any of up to three databases at random. On fde07fa it fails for two and for three, with a cursor and with a Bookmark.
`TestAMessageThatComesBackBehindTheServiceIsRead` and `TestADatabaseDoesNotKnowTheCursorsThatItLeaptOver` fail there too. `TestTheOtherDatabasesNoticeARestore` and `TestAnotherReaderDoesNotHideARestoreFromTheService` cover the rest of the first fix.
`TestAPageThatIsLostClearsNoDoubt`, `TestTheFolderNoticesThatEveryServerHasGoneBack` and `TestNoOtherReaderMisleadsAServiceThatFollows` cover the last three. `TestKnownBugDatabasesSkip` shows the first two that are left.

**Cost.** One more row in each of several databases. The first read of a term makes up to two more commits in each, and writes the ledger. Each page that is read again, and each refusal of a bare cursor, makes one. Restoring any database has the service read from 0.

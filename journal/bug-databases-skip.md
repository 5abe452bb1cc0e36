# With several databases, a restore made a reader skip a message

Status: partly fixed. One more attempt failed, and no fix is possible if the other reader came before the backups.

**Found by** the testers of the stores and of PostgreSQL (the scripts stores/01, stores/k4 and postgres/10), and again by the testers of each repair. A saved message was never given to the service, and its next trim deleted it.

**Causes.**

1. A restored database started after the others' heads, though only their floors showed how far the reader had been. It now heeds both, and the ledger in `cursors.json`.
2. A term covered the cursors that it leapt over while it followed another database. A leap of over 2^20 now ends the term.
3. A Bookmark's stretch stood for every database's cursors. It now keeps the last cursor with each remainder.
4. The service could read past a message while an older copy lacked it. When the message came back, every database knew the cursor. [One database](bug-one-database-skips.md) can do that too.

**What did not work for the fourth.** The inbox put all older cursors in doubt after any restore, until they had been given again. But a reader that has gone back shows the same cursors as one that has not.
So a lost page, a trim or an operator's look cleared the doubt (the scripts break-reading/02 and 05, and second-inbox/02). A list of refused cursors and a parameter `restored` each mended one case.
Moving the returned messages to the log's end breaks a stream's order, and fools a Bookmark. A `place` with a cursor for each database does nothing for a service that sends a number.

**Fix.** The doubts are gone, and the inbox keeps nothing about any one reader.

- When a restore shows, the ledger's tree of terms says whether the copy lies in the past of the one that was last read. If so, every cursor stays true, and nothing is refused or repeated.
- Otherwise the log is *renumbered*: a random number of over 2^46 is added to every cursor that a reader sees. No old cursor falls in a term, so it is refused for good, whoever shows it. A Bookmark subtracts the number.
- Each of several databases records how far the log has been given, before a page leaves. If all go back unnoticed, a cursor past that mark is refused, in a trim too. So a trim deletes no message that no reader has come to.
- A term starts after all that the ledger knows, so two copies' terms no longer overlap under a wrong clock.

**Found in the fix** by its tester, a model. All four are fixed.

| Script | What happened | Cause | Fix |
| --- | --- | --- | --- |
| break-reading/03 | Dumping and restoring every database, as for a move, renumbered. A service written for fde07fa then acted twice on everything. | Only a ledger newer than the dumps counted as having stayed. | `cursors.json.stamp` has the ledger's inode and time of change, which no copy inherits. It is made only once the databases have been compared with the ledger. |
| break-reading/02 | An ordinary restore renumbered if a process that serves no reader started first. | Its ledger knew only the terms of its own starts. | Each sweep records the terms. |
| break-reading/04 | A backup from before a renumbering renumbered again. | Its older numbering counted against it. | It does not if the ledger is up to date. |
| break-reading/05 | With two folders, neither restored, a service skipped a message. | The first process to start judged the restore for all, though it had missed the one before. | A database records when a restore was noticed, and every process compares it with its own ledger. |

A second tester, also a model, found three more repeats after ordinary restores.

| Script | What happened | Fix |
| --- | --- | --- |
| second-reading/01 | A `chown` or `chmod` of the folder spoilt the stamp, so a move of every database renumbered. | The stamp has the file's birth and time of writing, where the file system records births. |
| second-reading/02 | Another process had restarted since the service's last read. The ledger then knew less than the databases, and counted for nothing. | A stamped ledger counts if it had seen those terms when its process began. A stop records the terms too. |
| second-reading/03 | The ledger got the mark only at a clean stop. After a kill and a restore of every database, all that the dumps held unread came again. | Each page writes it before it leaves. At first only one a second did, and a kill took the rest. |

A process records the others' terms whenever it announces itself, which is every 2 s. One that is killed sooner after another's start, with no read in between, lacks that term, and a restore of later dumps then renumbers. It cannot tell that term from one of another copy.
A copy of a running folder that is newer than the dumps now vouches for them, as one made after a stop did.
Kills after each of the packets of a renumbering made no service skip.

The stamp cannot see a folder that comes back by a snapshot, or by moving it back whole. With dumps that used to renumber, and now has only the mark, as servers' own files do. Outside Linux there is no stamp.

**What is left, and why.** Take backups of the folder and all databases, holding a1, b1 and a2. In one history the service then reads all three. In the other it reads a1 and a2 beside an older copy of b. Restore all the backups, and let another program read the log.
The stores, the folder and the service's cursor are now the same in both. The cursors could differ only if the first, ordinary restore had renumbered, and a service written for fde07fa would then act twice after every restore.
The same holds if the other reader, or a page that the service lost, came before the backups. Backups by earlier releases and lone databases have no mark, so there it takes no other reader.
The mark recalls one stretch that a reader leapt by starting from `head`, and a second leap counts as given. A folder that saw nothing of the restore in between is like one that went back, until a process starts whose folder did.
Without the ledger, two copies' terms can still overlap by chance under a wrong clock, since a cursor has no bits to spare.

**A further attempt,** by another model that checked this argument. The stamp does show that the folder is a copy, so it renumbered whenever a copied folder met messages beyond the mark. `TestKnownBugDatabasesSkip` then passed.
But a folder that is only moved to another disk, with one message unread and no restore at all, then made a service that keeps a cursor act again on what it had read. So would every restart outside Linux, and a snapshot, which keeps the stamp, would still skip. It was not kept.
To give new cursors to the unread messages alone would repeat nothing. That needs a shift for each restart, which a Bookmark cannot subtract, and was not built.

**Tests.** `TestAServiceSkipsNothingWhicheverDatabasesAreRestored` and `TestOtherReadersAndLostPagesMakeNoServiceSkip` restore any of up to three databases at random.
`TestOneReaderOfBareCursorsMisleadsNoOther`, `TestAServiceSkipsNothingIfTheFolderAndAllServersGoBack` and `TestCopiesThatStartAtOneInstantIssueDifferentCursors` fail with the doubts.
`TestAFilesCursorOutlastsRenumberings` and `TestABookmarkThatBeginsAfterARenumberingOutlastsTheNext` cover the renumbering. `TestKnownBugDatabasesSkip` shows what is left.
The tester's finds have `TestRestoringEveryDatabaseBesideItsFolderRepeatsNothing`, `TestAProcessThatServesNoReaderKnowsAnOrdinaryRestore`, `TestABackupFromBeforeARenumberingRepeatsNothing` and `TestAProcessThatMissedARestoreHidesNoMessage`.
The second's have `TestAKillDoesNotMakeARestoreRepeatWhatWasRead`, `TestAMoveRepeatsNothingIfTheFoldersPermissionsAreSetAgain` and `TestAMoveRepeatsNothingIfAnotherProcessRestartedSinceTheLastRead`.

**Cost.** Each page makes one more commit in each of several databases and writes the ledger, and each sweep and stop one more look. An older dump that the inbox has started on makes a newer one renumber, even if nobody read it. After a renumbering, a service that knows messages only by a set of cursors acts on them again, and so does a Bookmark that is used with `Read` and was not told `restored`.
Cursors can fall at about one renumbering in twenty. A cursor from a stream's page can be refused for the log after a restart, if no reader of the log has come so far.

# A service with a cursor skipped a message after a second restore

Status: fixed

**Found by** the black-box check (seed 20301), and shown by the stores' tester with the script stores/k1. Save a message, back up, start empty,
read another, and restore. `resume` was the backup's own end, so the first message was never read.

**Cause.** `resume` assumed that a lost cursor came from a continuation of the backup.

**Fix.** `resume` is 0, unless the cursor is known to continue the backup of a lone database. It is if it lies within 4,096 of the end of a term, or if the ledger says so.

**The store alone cannot tell an ordinary restore.** Take a backup that holds the message u.

1. The inbox goes on. The service reads u, and then a later message at cursor c. The backup is restored.
2. The inbox starts empty, at the same moment. The service reads a message at cursor c. The backup is restored.

The store has the same bytes in both, and is shown the same number. Any answer either repeats u in the first or skips it in the second.
A repeat can be recognised and a skip cannot, so it repeats. The service recognises it by its `id`, which is the upgrade step.

**The first fix stopped there, and so brought a bug.** The tester of that fix showed it with the script break-reading/01: after one plain restore, a service from the manual of fde07fa acted again on all that the store held.
The argument forgot that an inbox is more than its store. Both of the manual's restores keep its folder. So the ledger, `cursors.json`, now keeps there the tree of terms: each one's span, its parent, and where it left that parent.
A cursor that descends from the backup's end resumes there. A ledger that is missing, old or damaged gives 0, as before.

**The ledger brought a bug too** (the script second-inbox/03). Each first read scans the store's earlier terms for it, so a damaged block among those failed every read and the status.
The ledger now does without them. `TestDamageToTheEarlierTermsStopsNoRead` fails otherwise.

**What is left.** If the folder is lost or put back too, as the manual of fde07fa had it for the embedded store, the argument holds, and a service without IDs repeats.
So it does if another machine's process gave it the cursor.

**What did not work,** by reasoning.

| Idea | Against |
| --- | --- |
| Resume from a stored mark of what had been read | A second reader moves the mark past what the service has had. It also repeats whatever was unread at the backup. |
| Put the store's ancestry in the cursor | The clock leaves two of the 53 bits, and a copy cannot know which ancestors were backed up. |
| Start a restored store's cursors far ahead | A store cannot always tell that it was restored, and a wrong clock gives the same numbers. |

**Tests.** `TestAServiceSkipsNothingWhicheverDatabasesAreRestored` fails on fde07fa with one database, at seed 2. `TestALostCursorSkipsNothingWhateverTheClock`
demands no repeat under a right clock while the folder is kept, and otherwise exactly the new messages by their IDs.
`TestOrdinaryRestoresRepeatNothing` and `TestAReaderOfOneStreamResumesToo` fail without the ledger. `TestTheFoldersRecordMakesNoServiceSkip` plays the random restores with it.

**Cost.** After other restores a service reads all that the store holds again. The ledger is a new file of up to 4,096 terms, written at a term's first read and whenever it has grown by an eighth.
It shows when the inbox started, and about how much each run saved.

# A service with a cursor skipped a message after a second restore

Status: fixed

**Found by** the black-box check (seed 20301), and shown by the stores' tester with the script stores/k1. Save a message, back up, start empty,
read another, and restore. `resume` was the backup's own end, so the first message was never read.

**Cause.** `resume` assumed that a lost cursor came from a continuation of the backup.

**Fix.** `resume` is 0, unless the cursor is within 4,096 of the end of a lone database's term, and so continues it.

**An ordinary restore now repeats, and that cannot be avoided.** Take a backup that holds the message u.

1. The inbox goes on. The service reads u, and then a later message at cursor c. The backup is restored.
2. The inbox starts empty, at the same moment. The service reads a message at cursor c. The backup is restored.

The store has the same bytes in both, and is shown the same number. Any answer either repeats u in the first or skips it in the second.
A repeat can be recognised and a skip cannot, so it repeats. The service recognises it by its `id`, which is the upgrade step.

**What did not work,** by reasoning.

| Idea | Against |
| --- | --- |
| Resume from a stored mark of what had been read | A second reader moves the mark past what the service has had. It also repeats whatever was unread at the backup. |
| Put the store's ancestry in the cursor | The clock leaves two of the 53 bits, and a copy cannot know which ancestors were backed up. |
| Start a restored store's cursors far ahead | A store cannot always tell that it was restored, and a wrong clock gives the same numbers. |

**Tests.** `TestAServiceSkipsNothingWhicheverDatabasesAreRestored` fails on fde07fa with one database, at seed 2. `TestALostCursorSkipsNothingWhateverTheClock`
demanded no repeat under a right clock. It now follows the recipe with `id`, and demands exactly the new messages under every clock.

**Cost.** After a restore a service reads all that the store holds again. Terms are no longer vouched for, which saves a write.

# A trim and a head were given before they were durable

Status: fixed

**Found by** the stores' tester (the scripts stores/02 and stores/14), with a failover at the right moment.

**Cause.** Reads outside a transaction see commits that are not yet on the standby. A trim that found no rows returned at once, and `status` returned a head that it had seen in that way.

**Fix.** A trim, and the deletion of a stream, end with a commit after their scans, and start again if the term has changed meanwhile. A missing attachment is looked for again in a transaction.
The head is checked by its own database, in the commit that settles the log.

A commit alone would not do: after a failover it succeeds on the new primary, where the rows are back.

**Tests.** `TestADeletionThatAFailoverUndoesIsNotReported` and `TestTheHeadIsNeverOneThatAFailoverTakes` fail on fde07fa.

**Cost.** A trim takes one more transaction in each database.

# After the upgrade that seals PostgreSQL, messages stayed in `pg_statistic`'s file

Status: fixed

**Found by** the tester of the operator's tools, with the script tester-operator/03. Of 25 messages that faa8cd6 had stored, 18 could be read in the server's files after the upgrade and their deletion.

**Cause.** `ANALYZE` keeps whole values as samples. Dropping the clear table only marked those as deleted. The tester's lead was real too: an `ANALYZE` in mid-renewal kept the old sealed key.

**Fix.** The column of keys is no longer sampled. Once for each store of an earlier release, or dump of one, the inbox drops that column's samples and rewrites `pg_statistic`. The server keeps deleted rows for older transactions,
and the inbox's role cannot count them in that table. So it first leaves a deleted row in the table of keys, and waits until a rewrite of that shows it gone. A comment on the column marks the work as unfinished.
Samples of sealed rows stay, since their key is erased within a day.

**Tests.** `TestStatisticsKeepNoTextFromBeforeTheSeal`, `TestStatisticsKeepNoOldKey`.

**Cost.** One more connection at each start, and once a brief lock on two small tables. A role that does not own the database cannot do the rewrite, and the log then gives the command.

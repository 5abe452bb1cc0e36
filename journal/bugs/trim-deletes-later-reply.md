# With several databases, a trim deleted a later reply

Status: fixed

**Found by** PostgreSQL's tester (the script postgres/15).

**Cause.** A reply was listed under its own database's head, which can be far behind the log's.

**Fix.** It is listed under the newest cursor that the process knows of. Processes now pass each new head on with their news, so that covers what others have saved, but for the last few milliseconds.
Asking every database first would stop all replies while one is down.

**Test.** `TestATrimSparesAReplyThatFollowsAnotherDatabasesMessage` fails on fde07fa.

**Cost.** None.

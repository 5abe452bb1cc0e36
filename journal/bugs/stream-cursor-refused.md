# After a restore, a stream's requests refused the service's cursor

Status: fixed

**Found by** the tester of the inbox's later repairs (the script second-inbox/01). One of several databases was restored, and a service read the whole log again.
Reading a stream after its cursor, or deleting one through it, still got `unknown_cursor` if another database had issued that cursor. Nothing was lost.

**Cause.** Older cursors were in doubt unless a request carried `restored`. Adding that parameter to the HTTP requests left out the Go methods and `inbox delete`.

**Fix.** No cursor is in doubt any more, so a cursor that the log has just given works in every request.

**Test.** `TestAStreamsRequestsTakeOnlyTheCursorsSinceARenumbering`.

**Cost.** None of its own.

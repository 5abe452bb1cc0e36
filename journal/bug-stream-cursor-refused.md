# After a restore, a stream's requests refused the service's cursor

Status: partly fixed

**Found by** the tester of the inbox's later repairs (the script second-inbox/01). One of several databases is restored, and a service that sends `restored` reads the whole log again.
Reading a stream after its cursor, or deleting one through it, still got `unknown_cursor` if another database had issued that cursor. That lasted until the service had a newer one. Nothing was lost.

**Cause.** Only a reader without `restored` clears the [doubt about older cursors](bug-databases-skip.md), and a stream's requests did not take `restored`.

**Fix.** Both HTTP requests take it. `TestAStreamsRequestsTakeRestored` fails without that.

**What is left.** `ReadStream` and `DeleteStream` in Go, and `inbox delete --through`, have no way to give it. That takes new methods, which nobody has written.
A cursor of the stream's own messages always works. `TestKnownBugStreamCursorRefused` shows the rest.

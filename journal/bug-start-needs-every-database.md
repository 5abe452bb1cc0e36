# An inbox did not start while a database was down or recovering

Status: partly fixed

**Found by** the testers of the stores and of the operator's tools, both models (the scripts stores/05 and operator/12).

**How it showed.** With one of several databases down, a restarted process served nobody. And `inbox run` exited, blaming the certificate, when its server was only starting or had no primary.

**Cause.** Opening needed every database, because a restored one must issue its cursors after the others' heads. The driver joins the errors of all its attempts,
and "server refused TLS" among them was taken for the cause.

**Fix.** Each attempt is judged by itself, and a failure is final only if every host's is. With several databases, a process that has seen them all notes in each which run of the server and which copy
of the table it is using. A process that cannot reach them all serves those whose note still holds, since they cannot have been restored, and takes in the rest when they are back.

**Test.** `TestAServerThatIsNotReadyIsNoWrongSetting` and `TestAProcessStartsWhileOneDatabaseIsDown`.

**Cost.** One row in each of several databases. `Open` now succeeds with some databases down. A wrong password with one host down makes `run` wait, with both errors in its log, where it used to exit.

**Left.** A database that has restarted while no process with all in sight was running still waits for the others. A restart looks like a return from an old disk,
and serving it could put a message behind the service's cursor.
`TestKnownBugStartNeedsEveryDatabase` shows it.

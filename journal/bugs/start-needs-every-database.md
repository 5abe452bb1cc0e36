# An inbox did not start while a database was down or recovering

Status: fixed

**Found by** the testers of the stores and of the operator's tools, both models (the scripts stores/05 and operator/12).

**How it showed.** With one of several databases down, a restarted process served nobody. And `inbox run` exited, blaming the certificate, when its server was only starting or had no primary.

**Cause.** Opening needed every database, because a restored one must issue its cursors after the others' heads. The driver joins the errors of all its attempts,
and "server refused TLS" among them was taken for the cause.

**Fix.** Each attempt is judged by itself, and a failure is final only if every host's is. A process serves each database that it reaches, and takes in the rest when they are back.
If one had been restored, and has saved messages behind a reader meanwhile, the log is renumbered before it is read. An empty database still waits, since it would get its place for good.

**What did not work.** At first a process served only those databases that could not have been restored. A restart looks like a return from an old disk, so that left out every server that had restarted.

**Tests.** `TestAServerThatIsNotReadyIsNoWrongSetting`, `TestAProcessStartsWhileOneDatabaseIsDown`, `TestAProcessStartsOnTheOneDatabaseThatIsBack` and `TestADatabaseThatStartsAloneMakesNoReaderSkip`.

**Cost.** `Open` now succeeds with some databases down. A wrong password with one host down makes `run` wait, with both errors in its log, where it used to exit.

# A slow folder stalled other sources' messages

Status: fixed, and never released

**Found by** the tester of the repairs to replies, a model, on the real programs with PostgreSQL.

**How it showed.** With syncs of 25 s in the inbox's folder, four sources kept a reply. Then 9 of 16 other sources' texts took 22 s, in place of about one.

**Cause.** A commit synced a file in the folder while it held its lane's turn.

**Fix.** On a shared database the commit writes the marks and starts a sync in the background. Only the callers that added marks wait for it. The embedded store waits for a disk in each commit anyway, and is as before.

**Cost.** Such a caller may wait for the end of one sync and then for its own. A deletion that is repeated while the first call still waits adds no mark, so it can be confirmed before that sync ends.

**Test.** `TestASlowFolderHoldsUpOnlyThoseWhoseMarksItSyncs` fails without the fix.

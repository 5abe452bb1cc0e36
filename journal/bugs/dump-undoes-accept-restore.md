# Loading a dump undid `accept-restore`

Status: fixed

**Found by** the tester of the operator's recipes, a model. With the inbox stopped, it accepted an old disk and then loaded a newer dump. The inbox refused the primary again.

**Cause.** The acceptance was only in a table that the dump replaced.

**Fix.** The command also notes it in its folder, whose process puts it back in the database for the others.

**Test.** `TestADumpDoesNotUndoAnAcceptedRestore`.

**Cost.** None.

# Saving a file that a restore has taken does nothing

Status: fixed

**Found by** the tester of the page and the phone bindings, a model.

**How it showed.** The reply's card stayed, and its button had no effect and gave no error.

**Cause.** The fetch succeeded, since the inbox no longer listed that reply.

**Fix.** A fetch fails if it did not meet a file that the page offered as it began.

**Test.** `TestSavingAFileThatARestoreHasTakenSaysSo`.

**Cost.** None.

# A stopped `send --wait` hides a text that came too late

Status: fixed

**Found by** the tester of the fixes to sending, a model.

**How it showed.** A slow program piped a text into `send --wait --file`. When the wait was stopped, the command said that all was saved, and never that it had dropped the text.

**Cause.** It looked for a [late text](piped-text-is-dropped.md) only after a wait that had succeeded.

**Fix.** It looks before it waits, and again however the wait ends.

**Test.** `TestAStoppedWaitDoesNotHideALateText`.

**Cost.** None.

# `resume --replies withdraw` deleted every note and hand-over

Status: fixed

**Found by** a model that read the code.

**How it showed.** After that command, a colleague had lost the notes, and the tips that had been handed over.

**Cause.** Notes are stored as replies that no source ever takes.

**Fix.** Resuming passes over the notes' stream.

**Cost.** A note that was deleted after the backup stays, like any other deletion that has to be repeated.

**Tests.** `TestResumingWithdrawsNoNote`.

# A send that failed as it finished was delivered twice without a warning

Status: fixed

**Found by** a model, a tester, by reading the code. It was shown by a test, and not on the programs.

**How it showed.** If the disk refused to overwrite a send's note but let it be removed, `send` exited with 1. Running it again delivered everything again, and said nothing.

**Cause.** `Sending.Finish` removed the note even after it had failed to blank it, and the note is all that tells of a repeat.

**Fix.** The note stays. If it is whole, the next run is a repeat. If it is partly blank, the next run warns that it may double.

**Test.** `TestASendThatFailsToFinishIsRepeated`.

**Cost.** The sealed note stays on the disk until the next `send`, or the next reply that is shown.

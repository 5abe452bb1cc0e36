# A queued letter lost its "to" on the page after a restart

Status: fixed

**Found by** the tester of the source's page, a model.

**How it showed.** Its card said only "You", and "Write it again" kept whichever reporters were chosen last.

**Cause.** The outbox did not tell whom a letter was for.

**Fix.** `QueuedLetter` has `For`. "Write it again" asks anew unless the letter names a reporter.

**Test.** `TestAQueuedLetterKeepsItsReporterAcrossARestart` failed before.

**Cost.** None.

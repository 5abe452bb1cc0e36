# The page asked for a lost text that its outbox was sending again

Status: fixed

**Found by** the tester of the page, a model, from reading.

**How it showed.** A restore took the text of a letter whose files were still on their way. The page named that text as lost, and asked its user to send it again. The outbox sent it again too.

**Cause.** The page took all of a loss's runs, and not only those that no queued letter brings.

**Fix.** It leaves out the parts of queued letters. If nothing else is gone or in doubt, it shows no loss, and the letter goes on.

**Test.** `TestThePageAsksForNothingAgainThatTheOutboxSendsAgain` failed before.

**Cost.** None.

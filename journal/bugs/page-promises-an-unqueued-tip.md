# The page promises to send a tip that the program never took

Status: fixed

**Found by** the tester of the page and the phone bindings, a model.

**How it showed.** The program was ended during "Getting it ready". The page said that the next start would send the tip, and nothing was ever sent.

**Cause.** The page counted a request that was under way as a letter in the outbox.

**Fix.** Only a letter that the program has called queued gets that promise. For a draft whose Send has had no such answer, the page says that it may never be sent, and to keep it.

**Test.** `TestALetterThatWasNeverQueuedIsNotPromised`, in Chromium.

**Cost.** None.

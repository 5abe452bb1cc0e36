# A loss named a letter that the same call then saved

Status: fixed

**Found by** a model that tested the clients.

**How it showed.** A letter was queued again under its key after a restore, or a kill had lost a file's receipt. A user who did as `OnLoss` said doubled it. The page answered such a repeat with "saved" at once.

**Cause.** Only a receipt in its present record tied a part to its letter.

**Fix.** The source [asks the inbox for the prints](../lasting-names.md) of all that it is about to send, and leaves those out. The page calls a repeat saved only once the inbox has answered.

**Cost.** One round trip for each 200 names, at a loss.

**Test.** `TestALossLeavesOutALetterThatIsGivenAgain`, `TestALossLeavesOutAFileWhoseReceiptAKillHasLost`, `TestARepeatIsNotCalledSavedBeforeTheInboxHasAnswered`

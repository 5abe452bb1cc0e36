# A confirmed text that a restore took was never told, if its letter was cancelled

Status: fixed

**Found by** a model that tested the clients.

**How it showed.** A text was saved, and its file refused. A restore took the text, `Receive` passed that in silence, and the app cancelled the letter. A `Send` that met a loss and then failed hid its parts too.

**Cause.** A loss leaves out what is about to be sent again, and marked that as told.

**Fix.** The ledger keeps such a part as [withheld](../lasting-names.md#what-a-loss-leaves-out) until it is saved again. Once its letter has ended, the next call asks the inbox and tells what is still gone.

**Cost.** `Cancel` then waits up to 5 s for the inbox.

**Test.** `TestWhatALossLeftOutIsToldOnceItsLetterIsCancelled`, `TestWhatALossLeftOutIsToldOnceItsSendHasFailed`

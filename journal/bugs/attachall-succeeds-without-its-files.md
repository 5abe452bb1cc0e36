# AttachAll returned nil after a restore had taken its first files

Status: fixed

**Found by** a model that tested the clients.

**How it showed.** Another call got the loss, which named numbers that the app had never seen. `AttachAll` went on with the remaining files.

**Cause.** It kept its numbers across runs of the stream, whatever had ended them.

**Fix.** Its numbers hold only until the next loss, after which it begins again from the first file. A loss names only numbers that a call has returned.

**Cost.** One question to the inbox for each file, after a loss.

**Test.** `TestAttachAllSendsAgainWhatARestoreTakesBeforeItReturns`

# `Receive` stored a loss that nobody was told of

Status: fixed

**Found by** the tester of the library, a model.

**How it showed.** The inbox was restored after it had announced a file, while the text behind that was on its way. A saved tip was gone, and no call ever said so.

**Cause.** A stream's state moves past a loss as it returns the error. `Receive` first showed the file, and stored that state with it.

**Fix.** `Advance` refuses a state that has passed a loss, so only `PassLoss`, which follows `OnLoss`, can store one. Of a batch that a loss has ended, `Receive` stores only which replies were shown.

**Tests.** `TestALossThatComesBehindAFilesAnnouncementIsTold` and `TestOnlyPassLossStoresALoss`.

**Cost.** None.

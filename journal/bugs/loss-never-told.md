# A state passed a loss that no call had returned

Status: fixed

**Found by** the model that tested sources, with the scripts sources/01, 02 and 03. After a restore, `replies --all`, `send` and an idle app stored a state beyond the loss, and nothing ever told of it.

**Cause.** The refusal itself moved the state, whether or not anybody read the error. `Flush` and `Close` reported only messages that were still queued.

**Fix.** The stream keeps the inbox's answer, and applies it when a call returns the `LossError`. `Watch` counts once its last update has been read. `Flush` returns the loss, and so does `Close`.

**Test.** `TestAStatePassesALossOnlyOnceACallHasReturnedIt` and `TestAWatcherIsToldOfALossOnlyOnceItReads`.

**Cost.** An app that hears of a loss only from `Close` hears of it again in its next run.

**Tried or rejected.** `Close` does not move the state, since apps drop its result and then store the state. `Status` and `Watch` must, or an app that learns of ends only there would resume for ever.

**Found after the fix.** A model that tested it showed one more way past a loss. An inbox sends no welcome if it refuses part of a connection's first batch, and only a welcome ended `Rejoin`.
So after a receipt and a full quota, a second restore skipped that message in silence. Every move of `Saved` now ends it (`TestAReceiptWithoutAWelcomeHidesNoLaterLoss`).

# The manual's outbox steps repeated messages and lost replies

Status: fixed

**Found by** the model that tested clients (the script clients/03) and the model that tested sources (sources/05).

**Cause.** The steps stored `State()` beside whatever the app had just seen. But the state moves with each receipt and each `Receive`, so it could be past a message that was still in the outbox, or a reply that another thread had yet to store.

**Fix.** The steps now go by the state's own numbers, `Saved()` and `Received()`. Both scripts follow the old steps, so they pass only with the new ones written in.

**Test.** `TestTheOutboxStepsLoseAndRepeatNothing` runs the steps on several goroutines, with crashes at random commits.

**Cost.** Apps that followed the old steps need the new ones.

**Tried or rejected.** A state that lags until `Wait` has returned would mend clients/03. But an app with no outbox makes the same calls (`Send`, `Receive`, `State`), and its next message would then fork, or be swallowed if the text was the same. Likewise a state that lags until `Keep` repeats a reply for every app that is killed between its transaction and `Keep`. The library cannot tell these apps apart, and neither lag closes the race between two threads.

**Found in the fix.** The new steps left the state whenever the stream had ended. A model that tested them showed that a reply in hand at a full quota was then stored twice.
They now store the state after any end, and renumber the outbox in the same transaction if the state has leapt (`TestTheOutboxStepsHoldWhenAStreamEndsWithAReplyInHand`).

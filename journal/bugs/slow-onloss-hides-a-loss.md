# A slow `OnLoss` hides a lost letter

Status: fixed

**Found by** the tester of the page and the phone bindings, a model.

**How it showed.** A `Flush` had its receipt, the inbox was restored, and another call's `OnLoss` took over 30 s. That loss named nothing to send again, since the letter was still in the outbox. `Flush` then took it out, and it never arrived. Queueing it again under its key did nothing.

**Cause.** `Flush` goes ahead after 30 s without its turn, since the other call may be suspended. The loss was then passed by an account that was no longer true.

**Fix.** A loss is passed only if, under the file's lock, it leaves nothing more to send again than was told. Otherwise it is told anew. So its truth rests on no turn, and the same holds for a `Send` that ends or a letter that is cancelled meanwhile.

**Test.** `TestALetterThatLeavesTheOutboxWhileItsLossIsToldIsNamedAgain`.

**Cost.** In that case an app hears of one loss twice.

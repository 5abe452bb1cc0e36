# A reply that was withdrawn by key after a restore was sent

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A restore took a whole stream. The operator withdrew a reply to it by key, the source came back, and the service posted the reply again, as the manual advises. The source read it.

**Cause.** [The earlier fix](withdrawn-reply-is-sent.md) recorded the key only in a stream that existed.

**Fix.** In a store that is held or has gone back, the withdrawal makes the stream's record, as a ban does, and records the key there. At first it did so in any store, so a reply to a mistyped ID was then called saved.

**Cost.** In such a store, a withdrawal for a stream that never comes leaves a record until that expires, which also takes replies.

**Tests.** `TestAKeyStaysWithdrawnForAStreamThatARestoreTook` and `TestAWithdrawalMakesNoStreamInAStoreThatNeverWentBack`.

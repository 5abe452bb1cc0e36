# A reply that was withdrawn by key after a restore was sent

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A restore took a whole stream. The operator withdrew a reply to it by key, the source came back, and the service posted the reply again, as the manual advises. The source read it.

**Cause.** [The earlier fix](withdrawn-reply-is-sent.md) recorded the key only in a stream that existed.

**Fix.** The withdrawal makes the stream's record, as a ban does, and records the key there.

**Cost.** A withdrawal for a stream that never comes leaves a record until that expires. After a withdrawal with a mistyped ID, a reply to that ID is saved, and waits for nobody.

**What failed.** We made the record only in a store that was held or had gone back. A store that `resume --empty` has begun is neither, so a tester had the withdrawn reply sent again.

**Tests.** `TestAKeyStaysWithdrawnForAStreamThatARestoreTook`.

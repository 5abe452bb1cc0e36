# A conversation's timeout is called a cancellation

Status: fixed

**Found by** the tester of the library, a model.

**How it showed.** With `TimeoutMillis` set and the inbox down, a phone got `CauseCancelled`. An app takes that for its own doing, and neither warns nor tries again.

**Cause.** `Patience.Limit` ends a wait by cancelling it, and passed on that `context.Canceled`.

**Fix.** Its error matches `context.DeadlineExceeded` in that one's place. On a phone, a wait for another call's turn that runs out is a timeout too.

**Test.** `TestAConversationsTimeoutIsNoCancellation`.

**Cost.** None.

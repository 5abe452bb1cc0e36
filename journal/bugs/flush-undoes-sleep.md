# A Flush that was under way undid Sleep

Status: fixed

**Found by** a model that tested the clients.

**How it showed.** An app called `Sleep` before a caption had its receipt, and the client stayed connected for good.

**Cause.** Every line that a call opened or took woke the whole client, and a `Flush` takes another for its files.

**Fix.** Only a call's first line wakes the client.

**Cost.** None.

**Test.** `TestAFlushThatIsUnderWayDoesNotUndoSleep`

# The library's steps let an app finish an upload with a state that lacked it

Status: fixed

**Found by** the tester of the clients, a model, by reading. It was not reproduced.

**Cause.** The first rule of saving skips a state that is ahead of the stored replies. An app could still mark the upload finished, and crash before the next save. A restore that then lost the file would go untold.

**What was tried.** Two models checked that no change of the library alone could help, since the app's own note is the only trace. The manual told apps to store the state with the upload. A function that stores the state, called before `Attach` returns, would have helped only an app that is changed.

**Fix.** No app stores a state any more. A `Conversation` stores its own before it calls a file saved, and a [`Stream`](../stream-in-memory.md) cannot be resumed, so its receipts and its knowledge of them end together. `TestCloseTellsALossThatNoCallHas` replaces the expected failure.

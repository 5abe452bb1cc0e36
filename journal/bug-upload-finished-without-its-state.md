# The library's steps let an app finish an upload with a state that lacked it

Status: open

**Found by** the tester of the clients, a model, by reading. It was not reproduced.

**Cause.** The first rule of saving skips a state that is ahead of the stored replies. An app could still mark the upload finished, and crash before the next save. A restore that then lost the file would go untold.

**Why it stays.** If the restore comes before the next connection, both the stored state and the store are just as they were before the upload, so nothing is left that could tell. A stream keeps nothing on disk itself. To return the state from `Attach` would not make an app store it.
`TestKnownBugUploadFinishedWithoutItsState` shows it. A `Conversation` stores the state before it calls a file saved.

**What helps.** The manual says to count a transfer as finished only in a transaction that stores the state. One that is not counted is repeated under its `ResumeKey`.

**The argument, checked** by a model that did not write it. It holds for an app that stays as it is, since the app's own note is the only trace and the library never sees that.
The fix left to try needs the app's help: a stream could take a function that stores its state, and call it before `Attach` returns, as a `Conversation` does with its file.
It was not built. An app that passes no such function would suffer as now, and one that is changed to pass it can as well store the state after `Attach`, as the manual says.

**The argument, checked** by a model that did not write it. That holds too, since such a function helps only an app that is changed. To require it would rule the mistake out, but would break every program that calls `Attach`.

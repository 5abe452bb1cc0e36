# The library's steps let an app finish an upload with a state that lacked it

Status: fixed in the manual, with no test

**Found by** the tester of the clients, a model, by reading. It was not reproduced.

**Cause.** The first rule of saving skips a state that is ahead of the stored replies. An app could still mark the upload finished, and crash before the next save. A restore that then lost the file would go untold.

**Fix.** The manual says to count a transfer as finished only in a transaction that stores the state. One that is not counted is repeated under its `ResumeKey`.

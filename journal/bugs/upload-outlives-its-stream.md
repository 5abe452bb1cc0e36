# A file that finished after its stream was resumed was in no state that the app went on with

Status: fixed

**Found by** the model that tested clients. A quota ended a stream during an upload, the app resumed it, and a restore then lost the file without a word.

**Cause.** An earlier fix let transfers go on after a refusal. A finished file was noted only in the ended stream's state, which the app had left behind.

**Fix.** To resume a stream stops the transfers of that Client's ended one, and takes over the files that it has finished. No upload counts as saved once its stream is closed.
The manual now has the app close an ended stream before it saves the last state, which also covers a resumption in another Client.

**Test.** `TestNoFileIsCalledSavedThatTheResumedStreamLacks`.

**Cost.** An upload that is stopped so must be repeated, and starts from its beginning if it has no `ResumeKey`.

**Tried or rejected.** Handing a running upload to the new stream would save the repeat. But the app could still store the old stream's state on hearing of the file, and the new stream may meet a loss meanwhile.

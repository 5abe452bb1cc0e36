# `Forget` erases a later conversation

Status: fixed

**Found by** the tester of the library, a model.

**How it showed.** An app still had a conversation open when another program forgot it and began a new one at that path. The app's `Forget` then erased the new one, with its key and its queued letter.

**Cause.** `Forget` erased whatever was at the path. Only the page checked.

**Fix.** `Forget` checks under the file's lock that the file is its own. It spares another conversation's. It also spares one that it can no longer open, and says so with `ErrConversationGone`. Erasing now takes the file before the letters' copies, since a kill in between left an outbox without them.

**Test.** `TestForgetSparesALaterConversation`.

**Cost.** After another program has changed the passphrase, an app must call `EraseConversation`.

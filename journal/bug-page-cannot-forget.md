# A page cannot forget a conversation that another program has just locked

Status: partly fixed

**Found by** the model that listed the promises, in the manual of the page's API.

**How it shows.** `lanternpost lock` sets or changes the passphrase while a page runs. Forgetting in that page then fails, leaves the file, and says to run `lanternpost forget`, which needs no passphrase.

**Cause.** A locked file does not show whose it is, so the page cannot tell its own from [a later conversation](bug-forget-erases-a-later-conversation.md) at that path.

**Not taken.** To erase it anyway can destroy another conversation, which is worse. A fixed name outside the lock would let whoever has two copies link them.

**Fix.** A locked file has a tag, derived from the stream's secret and the passphrase's salt. The page and `Conversation.Forget` have that secret, so they know their own file under any passphrase, or none. The model that checked the argument against a name proposed it.

**What is left.** The tester of this fix, a model, read that a stream of the first two releases shows its inbox the secret. That inbox could have recognised the locked file on a seized device. Such a file now has no tag, which `TestNoInboxCanRecogniseALockedFile` checks, and so keeps this bug, as `TestKnownBugPageCannotForget` shows. A second secret in the file would mend it.

**Tests.** `TestThePageForgetsItsConversationUnderANewPassphrase`, which was the expected failure, and `TestEraseOwnKnowsItsFileUnderAnyPassphrase`.

**Cost.** Whoever has an unlocked copy can recognise the locked one. Two locked copies have the same tag only if they have the same salt, which links them already.

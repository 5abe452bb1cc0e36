# A page cannot forget a conversation that another program has just locked

Status: fixed

**Found by** the model that listed the promises, in the manual of the page's API.

**How it shows.** `lanternpost lock` sets or changes the passphrase while a page runs. Forgetting in that page then fails, leaves the file, and says to run `lanternpost forget`, which needs no passphrase.

**Cause.** A locked file does not show whose it is, so the page cannot tell its own from [a later conversation](forget-erases-a-later-conversation.md) at that path.

**Not taken.** To erase it anyway can destroy another conversation, which is worse. A fixed name outside the lock would let whoever has two copies link them.

**Fix.** A locked file has a tag, derived from the stream's secret and the passphrase's salt. The page and `Conversation.Forget` have that secret, so they know their own file under any passphrase, or none. The model that checked the argument against a name proposed it.

**Second fix.** The tester of this fix, a model, read that a stream of the first two releases shows its inbox the secret. That inbox could have recognised the locked file on a seized device. At first such a file got no tag, and so kept this bug.
It now gets a second, random secret when it is first opened, and its tag comes from that. The secret is in a comment, inside the lock. A new field would have shut out the earlier release, which a source still needs if its inbox has not been upgraded.
Only the page adds it to a file from before version 5, which the commands and the library leave untouched until the inbox has answered. No app has made such a file. One that is given it, and has it locked by another program in that very run, gets `ErrConversationGone` from `Forget`.

**Tests.** `TestThePageForgetsItsConversationUnderANewPassphrase`, which was the expected failure, and `TestEraseOwnKnowsItsFileUnderAnyPassphrase`.
The second fix has `TestThePageForgetsAnEarlyReleasesConversationUnderANewPassphrase`, `TestAnEarlyReleasesConversationIsForgottenUnderANewPassphrase`, `TestAnEarlyFileKeepsItsVersionAndIsKnownUnderAnyPassphrase` and `TestAFileThatCarriesOnAnEarlyStreamIsKnownOnceItIsLocked`.
`TestNoInboxCanRecogniseALockedFile` demanded that there be no tag. It now demands that the same stream under the same key and salt gives another.

**Cost.** Whoever has an unlocked copy can recognise the locked one. Two locked copies have the same tag only if they have the same salt, which links them already. Opening a conversation of the first two releases writes its file once.

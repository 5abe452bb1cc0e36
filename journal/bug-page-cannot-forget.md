# A page cannot forget a conversation that another program has just locked

Status: open

**Found by** the model that listed the promises, in the manual of the page's API.

**How it shows.** `lanternpost lock` sets or changes the passphrase while a page runs. Forgetting in that page then fails, leaves the file, and says to run `lanternpost forget`, which needs no passphrase.

**Cause.** A locked file does not show whose it is, so the page cannot tell its own from [a later conversation](bug-forget-erases-a-later-conversation.md) at that path.

**Why it stays.** To erase it anyway can destroy another conversation, which is worse. A name outside the lock would let whoever has two copies link them. The page could ask its user, which has not been tried.

**The argument, checked** by a model that did not write it. It holds only for a fixed name. A tag made from the stream's secret and a fresh random value would differ in each copy, and the page, which has the secret, would know it.
Whoever has an unlocked copy could then recognise the locked one too. That is a fix left to try.

**Test.** `TestKnownBugPageCannotForget`.

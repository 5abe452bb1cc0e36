# A locked page ignored `forget`, and then opened with any passphrase

Status: fixed

**Found by** the tester of the source's page, a model, in Chromium.

**How it showed.** After `forget -y`, Unlock began a new conversation under whatever was typed. With an empty field, the next tip left from an unlocked file.

**Cause.** The page watched the file only once it was open, and one call served both to begin and to unlock.

**Fix.** It watches from its start. Unlocking only unlocks: it neither begins a conversation, nor locks one that has taken the path.

**Test.** `TestALockedPageFollowsForgetting` and `TestUnlockingBeginsAndLocksNoOtherConversation` failed before.

**Cost.** None.

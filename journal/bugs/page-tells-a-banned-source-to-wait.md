# The page tells a banned source to wait

Status: fixed

**Found by** a model that tested the page.

**How it showed.** The page said that it would try again, and gave no other advice.

**Cause.** The advice had no case for a ban.

**Fix.** It says that the newsroom has blocked the conversation, that waiting will not help, and to keep a copy. The program still tries on, since a ban can be lifted. The commands give the same advice, which the tester of this fix, a model, found missing.

**Test.** `TestThePageTellsABannedSourceNotToWait`.

**Cost.** None.

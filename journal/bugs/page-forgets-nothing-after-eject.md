# After its disk had been out, the page said "forgotten" and erased nothing

Status: fixed

**Found by** the tester of a source's disk faults, a model.

**How it showed.** The conversation's stick was out for a second. Forget then succeeded, with the stick back or still out, and the conversation and a reporter's file were untouched.

**Cause.** The page took a missing file for another program's `forget`, and from then on spared whatever was at the path.

**Fix.** A file that is missing counts as erased only if its folder is still the same one. Otherwise the page closes, and Forget fails until the disk is back. It always erases a file that it can see to be its own.

**Test.** `TestAConversationWhoseDiskIsOutIsNotCalledForgotten` failed before.

**Cost.** None.

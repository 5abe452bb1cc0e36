# A command that slept through a restore hid a lost message, or had a reply shown twice

Status: fixed

**Found by** the tester of the fixes to streams, a model, who paused one command on real processes while others ran.

**How it showed.** A `replies` was paused while the inbox was down. A restore went back, another command saved message 2, and a second restore brought back an older message 2 that had no receipt. The paused command went on, and nobody was ever told that the saved message was gone.
In another history a paused `replies --wait` showed the first reply of a restored store, and a later command showed it again.

**Cause.** The restore passed the paused command by, so the merge took both states for one history. It let an adopted message replace a saved one, and dropped the series of the state with fewer replies.

**Fix.** A command adopts the inbox's last message only if its hello named the conversation's present end. That goes for a repeated send that meets a fork at its earlier place too. A merge keeps the series of both states.

**Tests.** `TestASlowerCommandAdoptsNoMessageInPlaceOfAnothers`, `TestARepeatThatMeetsAForkAtItsEarlierPlaceHidesNoLoss` and `TestAMergeKeepsTheRepliesOfBothHistories`.

**Cost.** A send whose adoption was skipped connects once more.

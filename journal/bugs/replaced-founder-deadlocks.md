# Replacing a founder could deadlock the founding

Status: fixed

**Found by** the tester of changes of authorities, a model, on real processes.

**How it showed.** A founding of three stalled at one founder's closed peer port. After `replace`, it never ended, for some orders of the keys.

**Cause.** The others had each cast their first vote, and may never sign that step again. The stored vote named its author by a place among the validators, which the newcomer had shifted, so the replay dropped it.

**Fix.** Before the first block, stored votes are numbered anew for the replay. The number is not signed. To forget the votes instead would have had each key sign twice.

**Test.** `TestAFoundersVoteStillCountsAfterAnotherIsReplaced`. A founding that stalls in a later round, with a quorum connected, was not tried.

**Cost.** None.

# A machine that was left out undid a second restore of one backup

Status: fixed

**Found by** the tester of the fixes to restores and replicas, a model. A restore left the third machine out. A second one, of the same backup, left the second out, and that one overwrote the third.

**Cause.** The third knew no founder for the first, and took that of whichever peer greeted it first.

**Fix.** A replica learns no founder until it has heard both peers. If their groups differ it takes the one with the shorter log, since a later restore has committed nothing. A peer that turns out to be foreign leaves no floor.

**Test.** `TestASecondRestorePrevailsWhicheverPeerGreetsFirst`.

**Cost.** None.

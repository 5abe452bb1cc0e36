# A transfer crawled at one cell in 8 s after a long queue was dropped

Status: fixed

**Found by** seed 134 of the replay, where an attachment of 330 kB took 637 s on a network that had long recovered. It came with the fix of [slow-transfers-restart](slow-transfers-restart.md), and was in no release.

**Cause.** Once cells take over 16 s, the sender stops believing reports until a queued cell arrives sooner. If a relay has dropped the rest, none ever does. Each timeout then repaired one cell, and the old round trip made the repair of the others look premature.

**Fix.** The sender believes reports again once only repeats have arrived for as long as the backlog was.

**Test.** `TestABacklogThatIsDroppedIsSentAgain` fails without the fix. The seed's attachment then took 61 s, most of it during the faults.

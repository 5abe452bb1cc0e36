# Expired items were still served

Status: partly fixed

**Found by** the tester of the service's side, with the script service/17, and by the review of what the project had admitted (K58).

**Causes.** Time spent stopped was made up at a day an hour. And a sweep looked at only 2,048 replies unless many were due, so a round of a million took over an hour.

**Fix.** Within one boot of Linux the retention [knows how long a stop was](bug-fast-clock-deletes.md), and applies at the first sweep. A sweep goes on through the replies for half a second.

**Tests.** `TestRetentionKeepsTimeWithinOneBoot` and `TestASweepFindsAnOldReplyAmongMany`.

**Cost.** With a retention and many replies, up to a twentieth of the time goes to reading them.

**What stays.** Time between boots is still made up gradually, as is any stop outside Linux: `TestKnownBugRetentionLate`. A reply can be late by about twenty times as long as it takes to read all replies.

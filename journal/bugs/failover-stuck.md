# After a promotion, the inbox waited on the lost primary

Status: fixed

**Found by** the tester of PostgreSQL and the one who tried public bug reports, both models (the scripts postgres/01, postgres/05, reports/01 and reports/02).

**How it showed.** If the old primary went silent, no receipt came for 16 minutes when reads were in progress, and none ever when it had two addresses.

**Cause.** Each connection tried the addresses in turn, for 5 s each, within its commit's 10 s. Reads had no deadline, and hung ones filled the pool that a new writer needs.

**Fix.** One search for each database tries all addresses at once, apart from any commit, and every connection goes to its choice. Any failure starts a new search.
When that finds another server, all sockets to the old one are closed, in use or not. Of two primaries it takes the later timeline, so one that comes back is not used.
Reads, pings and each step of a key's renewal have deadlines. Opening has none, since sealing may take long, so it searches again every 10 s.

**Test.** `TestANewPrimaryIsFoundPastSilentAddressesAndHungReads` and `TestAPrimaryThatComesBackAfterAPromotionIsNotUsed`.

**Found in the fix** by its tester, a model: while the new primary restarted, a running process went back to an old one that had returned. With `standby=none` that one gave receipts, and the messages were lost.
A process now refuses an earlier timeline of a cluster whose later one it has used, and `TestAProcessDoesNotGoBackToAnOldPrimaryWhileTheNewOneIsDown` shows it.
One that starts while only the old primary answers cannot know, so the manual still says never to start that server. A restore of the servers' files from before a promotion needs a restart of the inbox.

**Cost.** A failure costs a connection to each address, and half a second while one is silent. A read that takes over 15 s fails.

**Not done.** Closing every socket at every failure would let one lane's timeout abort the other lanes' commits.

# A replica that goes back with its memory can pass, if no peer within reach has heard it since

Status: open

**Found by** the model that added [passes](bug-stale-token-passes-an-old-disk.md), as the case that they leave.

**How it shows.** One replica is away. A second is saved with its memory, and then confirms a write with the third. The third fails, the second is put back, and the first returns. Those two go on without the write.
Likewise, a peer that reboots forgets its passes. If two processes run under one name, and each reaches only one peer, it can then take the earlier for the real one.

**Why it is left.** Neither of the two holds anything from after the saving. For them it is as if the second had been paused and the third had died, and then they must go on.

**Test.** `TestKnownBugMemoryGoesBackUnseen`.

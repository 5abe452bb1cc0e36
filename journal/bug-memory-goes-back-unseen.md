# A replica that goes back with its memory can pass, if no peer within reach has heard it since

Status: partly fixed

**Found by** the model that added [passes](bug-stale-token-passes-an-old-disk.md), as the case that they leave.

**How it shows.** One replica is away. A second is saved with its memory, and then confirms a write with the third. The third fails, the second is put back, and the first returns. Those two go on without the write.
Likewise, a peer that reboots forgets its passes. If two processes run under one name, and each reaches only one peer, it could then take the earlier for the real one.

**Fixed so far.** A replica that has rebooted must hear both peers anyway, so it now compares them. Each says which pass it holds from the other, and which it has given. It does not join while one has given less than the other holds, and `status` says why.
Keeping the passes on disk would have cost a sync for each, and a new format of the log.

**Why it is left.** Neither of the two holds anything from after the saving. For them it is as if the second had been paused and the third had died, and then they must go on. Refusing that would mean that no two replicas could outlive the third.
An earlier process also still passes if both peers reboot together. Passes on disk could mend that, and are untried.

**The argument, checked** by a model that did not write it. It holds for what the two have stored, but its last step goes too far. Only a replica that has been paused need be doubted, and not every pair.
The saved machine's clock of running time falls behind its peer's, so the peer could treat such a gap like a reboot. A shard would then wait if one machine was suspended while another is dead. That has not been tried.

**Test.** `TestAReplicaThatRebootsDoesNotJoinAProcessThatWasReplaced`. `TestKnownBugMemoryGoesBackUnseen` shows what is left.

**Cost.** Eight bytes in a greeting and in a report.

# On slow disks, a death during a move still needed an operator

Status: fixed

**Found by** a model that tested the replicas on real processes, with syncs of 30 to 40 ms.

**How it showed.** One of the two replicas that stay was killed as a move's new replica began. The shard then waited for the dead machine, or for `resume --without`.

**Cause.** The leaver's [will](../successions.md) lasts for under two seconds. The newcomer began to make its folder only once the leaver had retired, and that takes dozens of syncs in a row.

**Fix.** A machine accepts a move only once it has opened an empty folder for it. It erases that if no move follows within 10 s, or at its next start.
In that folder it then makes 2 syncs before its replica runs, where it made 28. With syncs of 40 ms, eight kills from 0.5 to 3.3 s after the folder had appeared each cost at most 2.3 s.
With the newcomer 300 ms away in place of slow disks, seven kills cost 5 to 11.5 s, and none needed an operator.

**That fix made an older race matter,** as a later model found. Each question during a probe of the newcomer's disk queued another probe, which hid the first one's result. With syncs of 500 ms no move then began. A probe that has just passed is no longer repeated.

**Cost.** A move begins later by the time of those syncs, for which writes no longer wait. A newcomer that then stalls for the whole will, just as a stayer dies, still stops the shard. So can one of an earlier release.

**Tests.** `TestANewcomerOpensItsFolderBeforeItAcceptsAMove`, `TestAProbeOfASlowDiskIsSeenToPass` and `TestAFolderForAMoveThatNeverComesIsErased`.

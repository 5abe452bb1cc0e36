# With epochs of seconds, a silence can outlast its relays' listing

Status: open

**Found by** the model that checked the promises under faults, in [a run with epochs of 12 s](../promises-under-faults.md). All entries were silent for 270 s, and open connections ended.

**Cause.** Legs must be built again after a long silence. Clients and relays build them only through relays of the last, the current or the next consensus, or to an exit that has departed. Three short epochs drop a silent relay from all of those.
If no other entry or middle is listed, the lease runs out before one is listed again.

**What holds.** An epoch of five minutes or more outlasts the lease, so a relay that falls silent stays known. `TestACircuitOutlivesASilenceThatUnlistsItsRelays` holds that for the entry, every middle and the exit, and passed without a change.

**Why it stays.** It takes epochs that only test networks have, and the silence of a whole position. A cure would have all clients and relays keep a consensus by its age as well as by its number, and so accept an excluded relay for many epochs.

**Test.** `TestKnownBugSilenceOutlastsTheListing`.

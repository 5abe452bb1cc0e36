# With epochs of seconds, a silence could outlast its relays' listing

Status: fixed

**Found by** the model that checked the promises under faults, in [a run with epochs of 12 s](../promises-under-faults.md). All entries were silent for 270 s, and open connections ended.

**Cause.** Legs must be built again after a long silence. Clients and relays build them only through relays of the last, the current or the next consensus, or to an exit that has departed. Three short epochs drop a silent relay from all of those.
If no other entry or middle is listed, the lease runs out before one is listed again.

An epoch of five minutes or more outlasts the lease, so there a relay that falls silent stayed known.

**Fix.** A tracker still finds a relay for five minutes after a consensus has left it out, however many epochs pass. With epochs of an hour the previous consensus already did that for an hour, so short epochs now behave like long ones. New paths are drawn from the consensus in force, as before.

**Test.** `TestACircuitOutlivesASilenceOfManyShortEpochs` was the expected failure. `TestACircuitOutlivesItsExitsListing` now waits those five minutes too, so that it still needs the memory of departed exits.

**Cost.** With short epochs, a relay that has been excluded can open links for five minutes, where it could for one epoch. A node that restarts meanwhile forgets the relays that have left, apart from exits.

# Restarts lost descriptors, and a withdrawn one was listed

Status: fixed

**Found by** the tester of the directory, with the scripts directory/02, 04 and 12. Restarting the authorities lost every change since the last vote for up to a day. Authorities that restarted
on a consensus without relays waited for the relays, which waited for a new consensus. And one authority that had missed a descriptor got the withdrawn one listed.

**Cause.** A relay sent its descriptor once, and an authority kept it only in memory. A descriptor that equalled the agreed one but for its revision was left out of the vote.

**Fix.** A relay repeats the same signed bytes about four times an epoch, listed or not. An authority keeps those that wait for a vote in `state/descriptors.json`, which also covers relays
of the earlier release. A vote carries every descriptor of a higher revision.

**Tests.** `TestARelayRepeatsItsDescriptorListedOrNot`, `TestADescriptorThatWaitsForAVoteOutlivesARestart`, `TestADescriptorThatUndoesAChangeIsVoted`, `TestRepeatsKeepARevisionThatWasRaised`.
The script directory/04 can no longer reach its empty consensus by blocking UDP (outage-unlists-everyone.md), so it now has the earlier release sign that.

**Cost.** One small request from each relay to each authority every ten minutes, or more often with short epochs. A relay's restart puts its descriptor in the next vote.

**Rejected.** Calling `Publish` again as it was would stamp a new revision each time, and put every descriptor in every vote.

# A peer's start blamed NAT for a taken port, and its first status had endless room

Status: fixed

**Found** during [the unreleased work](../unreleased-work.md), which does not record by whom.

**How it showed.** A peer whose port another program held was advised about NAT. Just after a start, `status` showed more room than any disk has.

**Cause.** Every failure to listen had one explanation. A disk that had not yet been reported counted as endless, which suits only the decision to take a write.

**Fix.** A taken port is named, and the status counts only measured space.

**Tests.** `TestATakenPortIsNotBlamedOnNAT` and `TestTheFirstStatusShowsNoMoreRoomThanADiskHas`.

**Cost.** None.

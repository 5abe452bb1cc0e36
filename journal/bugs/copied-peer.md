# A copied `peer` made a second process under one name

Status: fixed

**Found by** the testers of the operator's recipes and of the replicated inbox, both models. The manual's replacement of a machine copied another's `peer`. Three machines then served nothing, even after the copy had been stopped, and five lost up to 117 confirmed messages.

**Cause.** Any caller with the key took a machine's link from whoever had it. The copy was filled and voted, and so did the real one whenever a link came back to it.
The two ends of a replica's link were left with different numbers, and nothing reopened it.

**Fix.** A peer is whoever answers at its address. A process with `peer` set calls that address before it calls anyone else, and every 2 s afterwards, and stops if another answers.
Letting the first caller keep the name would not do alone, since the copy can be first after a restart.

A second caller no longer takes a live link. A replica that hears a peer only on another link reopens it. [Passes](stale-token-passes-an-old-disk.md) keep a process from voting after another has been in its place.
The manual's steps leave out `peer` and `own_address`, and `status` names them.

**Test.** `TestAProcessThatClaimsAnothersPlaceEnds`, `TestASecondCallerDoesNotTakeALiveLink`, `TestEndsThatAreOnDifferentLinksFindEachOtherAgain`.

**Cost.** Behind a NAT that drops calls to its own address, a start takes 2 s longer. A connection that died unseen holds up its successor for up to 3 s.

# A ban was final too early, or not at all

Status: fixed

**Found by** a model that tested the operator's tools, by reading the fix for [one stream that fills the inbox](one-stream-fills-the-inbox.md).

**How it showed.** During an upgrade, a leader of the seventh release could lift a ban that an upgraded one had made final. The source's next hello then held the whole inbox as one that had gone back.
And deleting a banned stream freed nothing, without a word, if another stream with the same last byte had been banned since the deletion's `as_of` was read.

**Cause.** Freeing a stream drops its marks, and the seventh release knows of no final ban. A deletion told whether its caller had known of the ban by a verdict that one stream in 256 shares.

**Fix.** No ban becomes final until every machine has this release. An `as_of` now says whether its own stream was banned.

**Cost.** A stream that is deleted during the upgrade keeps its remains, as it did in the seventh release, until it is deleted again.

**Tests.** `TestNoBanIsFinalBesideAnEarlierRelease` and `TestADeletionFreesAStreamThatWasBannedAsItsCallerLooked`.

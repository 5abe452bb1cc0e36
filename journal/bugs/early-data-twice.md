# Early data arrived twice after a refusal

Status: fixed

The tester of the core, a model, found it (the script tester-core/07). A full exit refused a build, and took the client's retry. A copy of the first build then came from a paused middle, and its data was delivered too.

**Cause.** The exit's filter held only accepted builds, so a refused one was new again after 24 s. So was a build that named an epoch which the exit had yet to reach.

**Fix.** The filters take refused builds, and those of the next epoch. An exit that skips an epoch takes no early data for two, as after a restart. An exit that lags by two epochs and then passes through each of them in turn is not covered, but it fetches the newest consensus.

**Tests.** `TestARefusedBuildNeverBringsItsDataLater`, `TestABuildThatCameBeforeItsEpochIsNotNewInIt`.

**Cost.** A third filter of at most 1 MiB. Refusals fill the filters, which can cost new circuits a round trip.

# Only looking at the page showed on the network

Status: fixed

**Found** during [the unreleased work](../unreleased-work.md), which does not record by whom.

**How it showed.** `open` called its entry, proxy or bridge as it started, before the source had written anything or read the advice about bridges.

**Cause.** A client fetches the consensus as it opens.

**Fix.** The page's client starts asleep, and its first stream wakes it.

**Tests.** `TestThePageUsesNoNetworkBeforeItsFirstLetter`.

**Cost.** The first letter waits for the consensus.

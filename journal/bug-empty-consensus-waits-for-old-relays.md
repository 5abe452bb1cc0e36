# Authorities that are upgraded on an empty consensus wait for old relays

Status: open

**Found by** the checker of the tests, a model, on real processes, as it adapted the script directory/04. fde07fa alone hangs in the same way.

**How it showed.** Authorities of fde07fa were cut off until they listed no relay, and were then upgraded. Seven epochs later none had voted. One relay's restart ended that within a second.

**Cause.** Authorities that have all restarted vote only once relays confirm that no later consensus exists. fde07fa kept no descriptor of an unlisted relay, so they know of none to ask, and its relays call in only for a new consensus.

**Why it stays.** No code was tried. Disks that were restored to that empty epoch look the same, and voting unasked there would sign [a second history](bug-second-history.md). Present authorities sign no such consensus in an outage, and present relays call in by themselves.

**Test.** `TestKnownBugEmptyConsensusWaitsForOldRelays` shows the wait, but not the old relays' silence.

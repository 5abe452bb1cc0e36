# Authorities that are upgraded on an empty consensus wait for old relays

Status: out of support

**Found by** the checker of the tests, a model, on real processes, as it adapted the script directory/04. fde07fa alone hangs in the same way.

**How it showed.** Authorities of fde07fa were cut off until they listed no relay, and were then upgraded. Seven epochs later none had voted. One relay's restart ended that within a second.

**Cause.** Authorities that have all restarted vote only once relays confirm that no later consensus exists. fde07fa kept no descriptor of an unlisted relay, so they know of none to ask, and its relays call in only for a new consensus.

**Why it stays.** The fourth release asked the relays of the last archived consensus that listed any. That served only relays of fde07fa, and was deleted with the other code for old peers.
Later relays call in four times an epoch (`TestRelaysThatCallInVouchForAnEmptyConsensus`). With older ones, restart a relay after the upgrade. Voting unasked is no fix, since restored disks look the same.

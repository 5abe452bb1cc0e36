# Authorities that are upgraded on an empty consensus wait for old relays

Status: partly fixed

**Found by** the checker of the tests, a model, on real processes, as it adapted the script directory/04. fde07fa alone hangs in the same way.

**How it showed.** Authorities of fde07fa were cut off until they listed no relay, and were then upgraded. Seven epochs later none had voted. One relay's restart ended that within a second.

**Cause.** Authorities that have all restarted vote only once relays confirm that no later consensus exists. fde07fa kept no descriptor of an unlisted relay, so they know of none to ask, and its relays call in only for a new consensus.

**Fix.** The archive of past documents still has the relays' keys and addresses. An authority whose consensus is empty asks the relays of the last one that listed any, and goes on once most of their capacity has shown it nothing newer.
That is the rule for any other disk, so one that was restored to the empty epoch still signs no [second history](bug-second-history.md). The next consensus makes the old relays call in.

**Tests.** `TestTheRelaysThatWereListedLastVouchForAnEmptyConsensus`, `TestTheRelaysThatWereListedLastStopADiskThatWentBackToAnEmptyConsensus`, `TestFormerRelaysVouchOnlyWithMostOfTheCapacityAndNoUnknownHistory`.
On real processes, with relays of fde07fa, all seven were listed again three epochs after the upgrade. Without the fix no epoch followed in the time of seven.

**Still open.** The archive holds 96 epochs. If all of them are empty, which takes four days with hourly epochs, or most of those relays are gone, the authorities have nobody to ask (`TestKnownBugEmptyConsensusWaitsForOldRelays`).
They then wait for a relay's restart, or for `--trust-disk`. By its code, a relay of fde07fa also calls in with its daily onion key. Voting unasked is no fix, since restored disks look the same.

# A new store took the map of an earlier one

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** An inbox grew again onto machines that still had an old `peers.map`, and no shard served. A removed machine also gave its map to a refilled machine of a restored inbox, which its peers then refused.

**Cause.** A machine with a first map took any later one, unless a restore had left a file on that very machine.

**Fix.** A machine asks its replicas whose a map is. One that has none waits until two others offer the same. `grow` and `restore` write a first map, which replaces an old one wherever the folder is unpacked.

**Cost.** An empty machine without `peers.map` needs two running peers before it takes their map.

**Tests.** `TestAGrownFolderReplacesAnEarlierMap`, `TestARefilledMachineTakesNoMapOfAReplacedStore`, `TestReplicasShowWhoseAMapIs` and `TestAMachineThatHoldsNothingTakesAMapOnlyFromTwoOthers`.

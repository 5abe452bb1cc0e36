# A new network's file inherited a lost network's epoch

Status: fixed

**Found by** the tester of the operator's tools. Relays of a network that was founded in an old folder ignored its handovers, and so refused each new consensus.

**Cause.** Saving a charter kept the epoch and entries of any `network.toml` beside it. `authority witness` could put retired keys back in the same way.

**Fix.** A founding writes a fresh file, and a change of the charter leaves the file alone.

**Test.** `TestANewNetworksFileKeepsNothingOfAnEarlierOnes`.

**Cost.** None. A file that an earlier release wrote in this way needs its `epoch` line removed.

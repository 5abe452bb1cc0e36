# An emptied machine was shut out, once one of the first three had been removed

Status: fixed

**Found by** a model that tested the operator's tools on the real programs, before the change that caused it was released.

**How it showed.** One of three machines died and lost its store. Two were added, and another of the three was removed. When it returned, it refused the others' map and served nothing.

**Cause.** Against [two stale maps](every-copy-is-gone.md), an empty machine without `peers.map` took a map only from two of its first peers. Only one was left.

**Fix.** It also takes a map that more than half of that map's machines offer, if the map has the first peers at the addresses in its settings, and it has not set that store's map aside.

**Cost.** If most of a replaced store's machines still run, they can give that map to an emptied machine whose folder has no trace of the restore. Unless two first peers run, it waits for most machines, or for a copy of `peers.map` if a first peer's address has changed.

**Tests.** `TestAnEmptiedMachineRejoinsThoughAFirstPeerHasBeenRemoved` and `TestAMachineThatHoldsNothingTakesAMapFromMostOfItsMachines`

# The latest store was held as gone back when it was put back

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A restored store had only been held. The latest was then put back, and could be resumed only by deleting every named token.

**Cause.** The restored replicas had written their logs' ends into the latest store's tokens. A held store also sealed its horizons in the era that it shared with the latest.

**Fix.** A token names its store, and a held store seals no horizon.

**Cost.** A store that is put back waits for all three replicas, as after a reboot.

**Tests.** `TestAStoreThatWasOnlyHeldLeavesNothingAgainstTheLatest` and `TestNoOrderOfTheRecipesTakesOneStoreForAnother`.

# The latest store was held as gone back when it was put back

Status: partly fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A restored store had only been held. The latest was then put back, and could be resumed only by deleting every named token.

**Cause.** The restored replicas had written their logs' ends into the latest store's tokens. A held store also sealed its horizons in the era that it shared with the latest.

**Fix.** A token names its store, and a held store seals no horizon.

That left out copies and snapshots, which have the latest store's name, as a later model found. A replica whose old disk gets the store held now keeps the token that it found. If that token's log returns, it starts as after a reboot.
Once the copy has been resumed, its count of syncs holds the other store. Only the last such token is kept, so after a second old copy the latest is held as before (`TestKnownBugASecondOldCopyHoldsTheLatest`).

A third model found two more cases, and neither has had an attempt. A machine that had rebooted before the copy ran has no token to keep. That shows on real processes, but a test that removed the tokens within one process did not show it. A token could be marked as written by a store that was only held.
And the fix drops the token when the displaced log returns, even once the copy has been resumed, so that one disk holds the inbox again (`TestKnownBugAnAbandonedDiskHoldsAResumedInbox`). Earlier that took a reboot too. The fix stays, since the case that it mends is the step that `status` advises.

**Cost.** A store that is put back waits for all three replicas, as after a reboot.

**Tests.** `TestAStoreThatWasOnlyHeldLeavesNothingAgainstTheLatest`, `TestAnOldCopyOfTheReplicasCountsAgainstTheLatestOnlyOnceItIsResumed` and `TestNoOrderOfTheRecipesTakesOneStoreForAnother`.

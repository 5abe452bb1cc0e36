# A spare inbox took the real inbox's replies

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** The manual's spare ran on a stopped machine, and took its API's port. A service on that machine posted 11 of 12 replies there, and they were deleted with the spare.

**Cause.** The spare had the backup's `api.token`, and as a lone inbox it said that it led every shard.

**Fix.** `restore --alone` gives a new folder the backup's token with a further ending. The real inbox refuses that, and the spare answers the backup's token with `held`. A held folder that an earlier release made from a backup gets the ending as it starts. `Connect` leaves machines of a replaced store, and uses the API's own port only in a folder that has a store. [The design](../whose-store.md) has the other options.

**Cost.** A lost folder's services cannot call during a hold until they have the new token. Each call with the old token reads the first shard once more.

**Tests.** `TestASpareAndItsInboxTakeNoneOfEachOthersCalls`, `TestASpareThatAnEarlierReleaseMadeGetsItsOwnToken`, `TestConnectLeavesTheMachinesOfAReplacedStore`, `TestConnectGivesNoTokenToAPortThatNoInboxOfItsFolderCanHave` and `TestNoOrderOfTheRecipesTakesOneStoreForAnother`.

# A connection died once its exit was unlisted

Status: fixed

The tester of the core, a model, found it (the script core/05). A connection whose running exit had left the consensus hung at its entry's next restart.

**Cause.** A middle could not look the exit up, and the exit refused every Join, even for a circuit that it held.

**Fix.** The exit takes repairs while unlisted. A relay's tracker remembers exits that leave for 30 days, for repairs alone. It never takes an address from a client.
At first that memory was not stored, so the connection still ended once all its middles had restarted. It is now the file `departed-exits` in the state folder, which is written before the consensus that drops them.

**Tests.** `TestACircuitOutlivesItsExitsListing`, and `TestACircuitToAnUnlistedExitOutlivesItsMiddlesRestarts`, which fails without the file.
It replaces a test that restarted the middles with no state folder. Such a middle says that it cannot reach the exit, and the client replaces it.

**Cost.** A relay holds up to 4,096 more lines, and writes one more small file when they change.

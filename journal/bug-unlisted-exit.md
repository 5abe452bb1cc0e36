# A connection died once its exit was unlisted

Status: partly fixed

The tester of the core, a model, found it (the script core/05). A connection whose running exit had left the consensus hung at its entry's next restart.

**Cause.** A middle could not look the exit up, and the exit refused every Join, even for a circuit that it held.

**Fix.** The exit takes repairs while unlisted. A relay's tracker remembers exits that leave for 30 days, for repairs alone. It never takes an address from a client.

**Tests.** `TestACircuitOutlivesItsExitsListing`.

**Still open.** The memory is not stored, so a middle that has started since the exit left cannot reach it. The connection ends, with an error, once that holds for all its middles (`TestKnownBugUnlistedExit`).

**Cost.** A relay holds up to 4,096 more lines.

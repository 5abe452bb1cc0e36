# A database's own defaults stopped receipts

Status: fixed

The tester of the libraries' contracts, a model, found it. With `default_transaction_isolation = serializable`, receipts stopped once the standbys had restarted. With `standard_conforming_strings = off`, the inbox did not start.

**Cause.** The inbox's sessions took both from the server. A standby refuses every query at that level, and the statements have backslashes.

**Fix.** Every connection sets both.

**Test.** `TestTheRolesOwnDefaultsStopNoCommit`. Its first form changed another role than the inbox's, and passed without the fix.

**Cost.** None.

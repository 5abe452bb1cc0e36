# A mistyped key could not be corrected

Status: fixed

**Found by** a tester of the clients. If the first `send` had a wrong key and timed out, the right address was refused as another inbox's.

**Cause.** Only a new host under the same key counted as a correction.

**Fix.** So does a new key at the same host and port, while no inbox has answered. If both differ it may be another inbox, and the manual says to `forget` first.

**Test.** `TestOnlyTheInboxsOwnHandoversMakeAnAddressStandForIt`, and the tester's script.

**Cost.** None.

# A loss during a wait was told twice

Status: fixed

**Found by** the tester of the clients (the script clients/11).

**Cause.** Only a connection's start and a text stored the state after a loss. `send --wait` also ended every error with "all that you sent was saved".

**Fix.** Waits, uploads and the last flush now tell and store a loss in the same way, and only once the warning has been written. The closing words depend on the error.
If another command has saved more meanwhile, the loss is not stored, since the warning did not cover that. The next command then tells all of it.

**Test.** `TestALossDuringAWaitIsToldOnce`, which fails on fde07fa, and `TestALossIsPassedOnlyIfAllOfItWasTold`. The script passes.

**Cost.** None.

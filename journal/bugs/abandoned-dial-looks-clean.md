# An abandoned dial ended cleanly for its destination

Status: fixed

**Found by** running `go test ./...` on two cores. `TestAResetBeforeTheReplyIsNoCleanEnd` reported twelve destinations that had read nothing and then a clean end, though their programs had reset.

**Cause.** An exit made closing a reset only once its dial had returned. If the circuit ended just as the connection was made, the dialer closed it in order. A death of the exit in that instant did the same.

**Fix.** The socket is set to reset before it connects.

**Test.** `TestAnAbandonedDialIsNoCleanEnd` saw 95 clean ends without the fix, of which 55 were from cancelled dials, and none in 50 runs with it.
With six copies on two cores, the first test failed 9 runs of 60 before the fix, and none of 60 after.

**Cost.** One system call for each dial.

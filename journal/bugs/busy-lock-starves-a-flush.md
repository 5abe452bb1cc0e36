# A Flush starved beside busy receivers

Status: fixed

**Found by** a model that recorded a whole network under faults.

**How it showed.** With slow syncs, a `Flush` of small texts stood for 40 to 48 s while two processes kept receiving on the same conversation.

**Cause.** Those who wait for a file's lock look every 5 ms, and a holder that came straight back took it again within microseconds. That is the likely cause of those runs, which were not repeated. The test shows it at the lock.

**Fix.** One of those who wait holds a second lock, as a sign. A newcomer that sees its file waits one look before it tries.
A real queue would let a suspended waiter stop all who are behind it, and the system's blocking lock cannot be given up when a call's context ends.

**Cost.** Each lock looks for one more file, and a contended one stays free for up to 5 ms between two holders.

**Test.** `TestAHolderThatComesStraightBackKeepsNobodyOut`, `TestASuspendedWaiterHoldsNobodyUp`

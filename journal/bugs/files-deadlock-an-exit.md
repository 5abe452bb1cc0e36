# Users with a file each deadlocked a full exit

Status: fixed

**Found by** the overload tester, a model, with the script overload/08. Every place was held by an idle stream whose user waited for a second place, for a file.

**Cause.** A transfer always needed a circuit of its own, at its stream's exit.

**Fix.** A transfer that has been refused for load at two looks in a row borrows its idle stream's circuit (`internal/message/loan.go`). The stream takes it back when the transfer ends, when it has something to send, or after a minute.
It needs no change in relays, and so serves for a full entry or middle too.

The model that tried the fix found two faults on real processes. A transfer stopped looking for a loan after 28 s, so the tenth of twelve files, or one behind a busy chat, waited for ever.
That took an exit that is nearly full, whose refusals come through the middles and never end a dial. It now goes on looking, which `TestFilesThatHaveWaitedLongStillBorrow` checks.
And a stream that had lent its circuit called its inbox down, which `TestAStreamThatHasLentItsCircuitDoesNotBlameItsInbox` checks.

**Not taken.** To try another exit would let load steer. To close the stream's circuit could lose the conversation its place.

**Tests.** `TestUsersWithFilesDoNotDeadlockAFullExit` and `TestAMessageTakesItsCircuitBackFromAFile` fail without the fix.

**Cost.** During a loan, replies wait for up to a minute, the stream's status says that a relay is overloaded, and a message takes a new connection to the inbox. Under overload some files now move that would have waited.

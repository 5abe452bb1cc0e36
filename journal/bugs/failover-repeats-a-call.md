# A call that was repeated after a pause deleted or skipped a newer message

Status: fixed

**Found by** the tester of the replicated inbox, a model.

**How it showed.** A machine passed `DELETE streams/STREAM` or `skip=all` to the leader, and hung before the answer came. A source then saved a new message. When the machine went on, it repeated the call, which took that message too.

**Cause.** Those calls had no [ticket](../routing.md#exactly-once), since they looked safe to repeat. But each attempt took a new bound. Repeats of dropping a consumer, acknowledging and adding a token likewise undid later calls.

**Fix.** All five have tickets. A stream's deletion takes several commits, so its first stores the bound under the ticket, and ends the unfinished uploads. On PostgreSQL, a deletion or a skip that starts again after a reconnection keeps its first bound.
The calls for a file's spool name a random body, and those of a source name their messages, so they need no ticket.

A review found that a call which had waited 5 s at one leader was refused when that died. It now tries the next.

**Tests.** `TestARepeatedCallSparesWhatCameAfterIt` and `TestACallThatHasWaitedLongAtOneLeaderTriesTheNext`.

**Cost.** One small row for each such call, until its machine's next sweep. A call gets a ticket only if both machines have this release.

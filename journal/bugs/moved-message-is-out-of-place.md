# A message that a restore brings back can move when it should not

Status: fixed

**Found by** the tester of the fix of undeleted-message-is-skipped, a model, on both stores. That fix brought it.

**How it showed.** A message was deleted, someone looked at the log once, and a backup was restored. A service that had passed nothing read the stream as first, third, second.
In another history the service had read and deleted a message, and a reporter followed the log from an earlier cursor. After the restore the service got the message again, under a new cursor.

**Cause.** The inbox moves a restored message to the log's end if it believes that the service passed it unread. Another reader misleads that belief.

**Fix.** Nothing moves any more. The message stays in its place, and only a reader that is past that place is offered it under a new cursor. One that a reader has had is offered to nobody. The other bug's entry has the design, and the one history that still repeats.

**Tests.** `TestDeletionsAndRestoresMisleadNoReader` and `TestAMessageThatComesLateLeavesItsStreamInOrder`, and on real processes `bench/bugs/undeleted/disorder.sh` and `repeat.sh`.

# A slower command undid `--moved`

Status: fixed

**Found by** a tester of the clients. A `replies --wait` that had begun before a move stored the old inbox again with its next reply.

The cause, the fix and the cost are in [old-key-stays-good](old-key-stays-good.md). The test is `TestNoCommandTakesAConversationBackToAnOldKey`, and the tester's script passes.

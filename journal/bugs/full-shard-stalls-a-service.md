# A full shard stalls a service that answers a whole page before it deletes

Status: open

This is what remains of [one-stream-fills-the-inbox](one-stream-fills-the-inbox.md).

**Found by** a model that tested the inbox at its limits.

**How it shows.** A shard reaches its `capacity`. A service reads a page, and means to answer all of it and then delete it. Its replies get `full` part of the way through, so it deletes nothing, and the shard stays full.

**Cause.** Replies need room, and only deleting makes any. The service may use an eighth of the reserve more than sources, which can be less than a page's replies take.

**What to do.** When a reply gets `full`, acknowledge and delete the messages that you have answered so far.

**Test.** `TestKnownBugAFullShardStallsItsService`

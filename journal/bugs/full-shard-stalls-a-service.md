# A full shard stalls a service that answers a whole page before it deletes

Status: partly fixed

This is what remains of [one-stream-fills-the-inbox](one-stream-fills-the-inbox.md).

**Found by** a model that tested the inbox at its limits.

**How it shows.** A shard reaches its `capacity`. A service reads a page, and means to answer all of it and then delete it. Its replies get `full` part of the way through, so it deletes nothing, and the shard stays full.

**Cause.** Replies need room, and only deleting makes any. The service may use an eighth of the reserve more than sources, which can be less than a page's replies take.

**Fix.** While space is short, a page has only as many messages as there is room to answer with 4 KiB each. That shortens pages only in a shard that is nearly full, and mostly only in one of under 800 MB.
If the service has no such room at all, the page stays whole. Pages of one message would then slow the deleting that alone helps, and every reporter's list.

**Not taken.** A reply may have 4 MiB, and a message several replies, so no length of a page is always safe. To shorten pages after a refusal would not help a service that waits for room in mid-page, and one large reply that is tried again and again would keep them short for every consumer.

**Cost.** A consumer of a small, nearly full shard makes more calls.

**Tests.** `TestAServiceCanAnswerEachPageOfAFullShard`, and `TestKnownBugAFullShardStallsItsService` for what is left.

**What a user can still meet.** A service still stalls if its replies are longer, or if its earlier ones have used up its room. When a reply gets `full`, acknowledge and delete the messages that you have answered so far.

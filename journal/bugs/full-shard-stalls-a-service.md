# A full shard stalls a service that answers a whole page before it deletes

Status: partly fixed

This is what remains of [one-stream-fills-the-inbox](one-stream-fills-the-inbox.md).

**Found by** a model that tested the inbox at its limits.

**How it shows.** A shard reaches its `capacity`. A service reads a page, and means to answer all of it and then delete it. Its replies get `full` part of the way through, so it deletes nothing, and the shard stays full.

**Cause.** Replies need room, and only deleting makes any. The service may use an eighth of the reserve more than sources, which can be less than a page's replies take.

**Fix.** While space is short, a page has only as many messages as there is room to answer with 4 KiB each. That shortens pages only in a shard that is nearly full, and mostly only in one of under 800 MB.
The first fix left the page whole once that room was gone. A model that tested it showed that sixty sources' loans take it all, before the service has made any reply.
The service must then borrow too, so a page has as many messages as a sixteenth of the free space can answer, and at least one. It may also borrow for late streams down to an eighth of the reserve, where those stop at a quarter.
If not even an empty reply fits, the page stays whole, since short ones would only slow the deleting that alone helps.

**Not taken.** A reply may have 4 MiB, and a message several replies, so no length of a page is always safe. To shorten pages after a refusal would not help a service that waits for room in mid-page, and one large reply that is tried again and again would keep them short for every consumer.

**Cost.** A consumer of a small, nearly full shard makes more calls, at worst one for each message.

**Tests.** `TestAServiceCanAnswerEachPageOfAFullShard`, `TestAServiceCanAnswerEachPageOfAShardThatManySourcesHaveFilled`, `TestAServiceCanAnswerALateSourceOnceThoseAreRefused`, and `TestKnownBugAFullShardStallsItsService` for what is left.

**What a user can still meet.** A service still stalls if its replies are longer, or if one stream's untaken replies pass that stream's loan. A loan is at most 64 KiB, or 8 KiB for a late stream, and at most a sixteenth of what is free. Very many early streams can also take all the room for late ones' replies. When a reply gets `full`, acknowledge and delete the messages that you have answered so far.

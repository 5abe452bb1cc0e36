# Six messages were flagged at full size

Status: no promise is shown to be broken

**Found by** the last full-size run, before faa8cd6 (K15). It flagged five duplicates and one invented message, whose contents were not kept.

**Cause.** The testnet's checker names a message by its client host, stream and number, and those names repeat in every plan. So do the inboxes' keys, for one seed.
That run began while [the one before it was being stopped](../scale.md#six-flagged-messages). For three seconds the old clients still ran beside the new, empty inboxes, which rightly saved what they were sent.

| Flags | Why they are the earlier run's |
| --- | --- |
| The invented message | Its stream is only in the earlier plan. A message's bytes follow from its name through AES, and the checker compares them, so only a client of that plan could have made it. |
| One duplicate | Its two copies were read at different inboxes. A stream is bound to one inbox's key, so they were two streams with one name. |
| The other four | The earlier plan had each due within three seconds of when its inbox was replaced. Without them, what was read is exactly what the later plan sent. This is an inference. |

The first two show that old clients did reach the new inboxes. On one machine, a tester's seven storms on fde07fa had 1,288 faults and about 694,000 messages, and none was lost, repeated or invented.

**Test.** None, since the fault was in how the run was started. Stop every machine of one run before any starts the next.

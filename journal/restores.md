# Going on after a restore

**Problem.** After a backup was restored, a source that had a receipt for something newer was refused for good. Its ID is its address in a messenger,
and replies to it were accepted and never delivered. The choices below were settled by sequences of events, which `inbox/rejoin_test.go` plays at random.

**Tell, and then go on.** Going on silently would turn "saved" into a lie. So the stream ends once with an error that says what is gone, and its state
has moved on, as it does after a fork. An app that crashes before it stores that state is told again.

**Messages skip forward.** The source could go back to the inbox's last number. But the service may have read the lost messages, and knows a repeat by its stream and number,
so it would drop the new ones. The inbox skips to the source's number instead. It does so only from the gap that the source was told of, so a second, older restore is reported too.

**Replies go back.** The inbox may already have used the lost numbers for new replies, so the source has to go back, and adds an offset to keep the app's numbers in order.
The question is how far.

| Go back to | What goes wrong |
| --- | --- |
| The last reply that the backup knows to be stored | Replies that were fetched after the backup come twice. |
| The last reply that is no newer than the source's own | With a slow clock after the restore, new replies are skipped without a word. The device would also hold a time. |
| The last that matches one of the source's 16 latest fingerprints (kept) | It costs 64 bytes of state. If more than 16 were fetched since, it falls back to the first row, and says so. |

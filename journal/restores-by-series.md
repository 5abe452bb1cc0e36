# Going on after a restore

These were the rules up to dadca897. [Marks and consumers](restores.md) have replaced them.

**Problem.** After a backup was restored, a source that had a receipt for something newer was refused for good. Its ID is its address in a messenger,
and replies to it were accepted and never delivered. The choices below were settled by sequences of events, which `inbox/any_order_test.go` plays at random.

**Tell, and then go on.** Going on silently would turn "saved" into a lie. So the stream ends once with an error that says what is gone, and its state
has moved on, as it does after a fork. An app that crashes before it stores that state is told again.

**Messages skip forward.** The source could go back to the inbox's last number. But the service may have read the lost messages, and knows a repeat by its stream and number,
so it would drop the new ones. The inbox skips to the source's number instead. It does so only from the gap that the source was told of, so a second, older restore is reported too.

The skipped number holds a changed hash. With the true one, a stopped `send` that was run again got a receipt for a message that was gone.

**Replies go to the last that both know.** The inbox may already have used the lost numbers for new replies, so the source has to move, and adds an offset to keep the app's numbers in order.
The question is where to.

| Go to | What goes wrong |
| --- | --- |
| The last reply that the backup knows to be stored | Replies that were fetched after the backup come twice. |
| The last reply that is no newer than the source's own | With a slow clock after the restore, new replies are skipped without a word. The device would also hold a time. |
| The last that matches one of the source's 16 latest fingerprints (until 153de37) | Going back forgot the rest. The black box's seed 7401 emptied a store and then restored it, and old replies came again, some as withdrawn. So did any restore past 16 replies. |
| That, and each position that the source has left | It mends seed 7401, but not a backup from the middle of an abandoned run. This was not built. |
| **The last that is in one of the source's 32 latest series** | It costs 24 bytes of state for each series, and one more connection for most losses. |

The wrong guess was that a store only goes back. Its copies form a tree, and a restore can land anywhere in it. What the source has had is a part of that tree, so one
number for each unbranched run describes it exactly. A series is such a run. It ends whenever a term of cursors does, and its salt is only in memory, so the store cannot date a deleted reply by it.
A hello is no larger until there has been a loss, and shrinks again once the stream has passed the abandoned numbers.

No bounded state is exact for ever, since an old reply that is not yet known to be stored looks just like one that was made after the restore. So past 32 series the source goes by what the
backup knows to be stored, and warns. With many processes each reply can be a series of its own, which is still twice the old reach.

**Counts mislead in the same way.** Another copy may hold other files, or other messages, under the same numbers. So the source keeps the first file after each of its last eight losses, and
fingerprints of the first 16 messages. One case is left. A store can hold a message whose receipt never arrived, and the source can send another in its place without having seen a loss, or more than 16 messages after one.
If that store then comes back, the source is told of the loss, but its range starts too late. An app that sends the same bytes again, as `ResumeStream` asks, never meets this.

The black box then met it by another way (seed 20203). A source and its inbox had both gone back to message 102, and the source had sent 91 others. The first store returned with 423, and the source was told of one lost message.
Where the store is ahead, the source now knows that it cannot know, and says that any may be gone. **Where the other copy is shorter, the range still starts too late,** since it looks like an ordinary backup.
Telling those apart takes the source's own hash at the store's last number. Sparse checkpoints would only narrow the gap, and a fingerprint of every message has no bound. It needs an app that sends other bytes under an old number, and two restores of the inbox.

**The service.** A cursor names one place, so it cannot say that a reader left a backup's last messages unread and went on in another copy.

| Option | Against |
| --- | --- |
| Always resume from 0, or from a mark of how far the backup had been read | Every ordinary restore would repeat messages, in services that now get none twice. The mark also makes each read a write. |
| Mark the cursors of a store that has been restored | A store does not know that until it is told, and issues cursors meanwhile. |
| **Let the reader keep the stretches that it has read** | A service that keeps a bare cursor must be started from 0 by its operator, after a second restore. |

Only the last was built, as `inbox.Bookmark`. `inbox follow` uses it, and a service that deletes what it has read can always read from 0.

`go test ./inbox -run 'SkipNoReply|AnyOrder' -restore-seeds 300` passed 300 sequences of 90 steps on the embedded store, and 30 on PostgreSQL. The earlier code fails the first.
With a rule for one reply under two numbers, the black box's seed 7401 breaks it 207 times on bf47de4, and never on 5f4bdb1.
Seed 7612 first failed for another reason. Its inbox has several processes, so states soon held many series and outgrew the simulated users' slots of 1 kB. A state can reach 3.2 kB.

# Named consumers in place of cursors

**Problem.** A service kept one number, its cursor, and the store had to say whether that number still stood for "all before it" after a restore. It cannot.
A reader that passed a deleted message shows the same cursor as one that had it. So does a reader that passed a hole in an older dump.

**What failed.** Each of these mended the histories that were known, and each tester then found another. They are in dadca897, with their own entries in its journal.

| Patch | What still skipped or repeated |
| --- | --- |
| Terms that start at the clock, so that no cursor is issued twice | A message that came back behind a reader. |
| Putting older cursors in doubt after a restore | A lost page or an operator's look cleared the doubt. |
| A ledger of terms in the folder, and renumbering the log | The folder can go back with the databases. |
| A stamp that shows a copied folder | A kill between the ledger and its stamp made a move repeat everything, once in 26 kills. |
| Offering undeleted messages under new cursors | Another reader, or a second process, withdrew the offer. |

**Choice.** Each shard holds each consumer's acknowledged places, so a restore moves progress and messages together, and nothing has to notice it. An acknowledgement names a place and an `id`, since a restore can give the place to another message.
About 2,300 lines went, with the ledger and its two companion files, and about 1,000 came.

**How a step works.** One transaction walks the settled places that the consumer has not acknowledged. That walk checks the refs, stretches the runs over empty places, and gathers the page.

| Question | Choice | Why |
| --- | --- | --- |
| Where the page is read | In the transaction that reads the row | A scan outside it could pair one copy's row with another's messages, out of order. A step without refs takes no lane. |
| Which empty places a run spans | Only those beside a run or a ref | With several lanes most places are empty, and spanning all would make a run between any two waiting messages. |
| Messages that were passed over | Read by key, 256 in a round trip | Each leaves a gap of one place, and a scan for each would hold a lane for up to 1,000 round trips. |
| Deleting or acknowledging first | Deleting | After a crash between them, an acknowledged message would stay for good. |
| A row that would pass 4,096 runs | Refuse | Forgetting runs would repeat messages with no restore. Pages alone cannot leave more than about 1,000 gaps. |
| The 1,025th consumer | Drop a `tmp-` one, or else refuse | A killed `inbox follow` leaves its row. An expiry would need a time in the row. |
| Whose turn it is | The shard after the last ref's | With a counter in the process, two consumers that alternate would each stay on one of two shards. |
| A shard that is down while the others are empty | An error, at the end of the wait | An empty page would say that the consumer has caught up. |

**Cost.** One consumer read 102,400 messages of 200 bytes from one shard, through the store's own calls, on four cores of a shared machine. These are three runs of each, not alternated, in thousands of messages a second.

| Store | Reading by cursor | Acknowledging | Reading and trimming | Acknowledging with `delete` |
| --- | --- | --- | --- | --- |
| Embedded | 756 to 849 | 315 to 394 | 86 to 117 | 74 to 92 |
| PostgreSQL | 273 to 397 | 146 to 195 | 36 to 74 | 55 to 59 |

So a reader that deletes nothing is half as fast, since each page is now scanned twice and costs a commit. The process reuses its last visit to the lanes while pages come full.

**Tests.** `TestAConsumerSkipsNothingInAnyOrderOfCommitsAndRestores` runs the real store under a scheduler that picks every read, commit, backup and restore, and checks each commit. `-consumer-histories 3000` passes.
Seats and turns are drawn outside the seed, so a seed does not fix every step. With one rule taken out at a time, this many of 300 histories failed.

| Rule taken out | Failed |
| --- | --- |
| What was settled is forgotten after a reconnection | 20 or more |
| A run stops before a message that is not acknowledged | 20 or more |
| Settling waits for each lane's turn | 16 |
| A ref is compared with the `id` | 14 |
| Settling takes the oldest head that a lane sees | 2 |
| A deletion compares the `id` again in its own commit | 1 |

The same histories run on the embedded store's folders, and on two PostgreSQL servers that are dumped and loaded under two working processes.

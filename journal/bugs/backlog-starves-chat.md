# A stream that was behind starved among files

Status: fixed

**Found by** the review of what the project had admitted (K17, K16). In a surge, a stream with over 32 KiB of small messages waiting joined the store's queue for bulk, behind every upload.

**Cause.** The queue was chosen by an operation's size alone.

**Fix.** Such backlogs have a queue and a share of each commit to themselves. [An earlier try](../surge.md) put them with the small operations, and was undone because a flood would then stand in front of everyone's chat.

**Tests.** `TestABacklogOfChatPassesFiles`, and for the flood `TestBacklogsOfChatHoldUpNoOtherChat`.

**Cost.** A commit may take 1 MiB more.

**What stayed.** The gain in a surge is not shown, and why its commits took 300 to 600 ms is still not known. The tester of the fix played the surge of the script overload/11 twice.
Other work left it only about three of its eight cores, and the senders themselves ran minutes late, so the waits say little about the queue.

| Run | Chat's median wait | Attachments' median wait | Unanswered after the drain of 400 s, of 572,522 |
| --- | --- | --- | --- |
| 1 | 116 s | 310 s | 948, of which 926 were small, so the script failed |
| 2, with the witness synced | 207 s | 307 s | None, and nothing was lost, repeated or out of order |

In the first run the consensus listed 91 of the 100 relays, most at under a tenth of their capacity, and 567 circuits were refused as overloaded. Its journals were not kept, so it is not known whether those messages were late or stuck.

A later run of `bench/bugs/surge.sh`, on three cores that other work also used, left 191,883 small messages unanswered after its minute. The cores were 99% busy, the senders ran 44 s late, and the inbox had a sixth of the time.
The store had saved 566,085 of the 572,522 messages, while only 382,547 receipts had reached their senders. So most of those were waiting for a receipt to arrive, and not in its queue.

**A shorter test.** That script took five and a half minutes. It now plays a surge of 5 s with eight relays on one core, and took 75 s on a busy machine. Of 95,362 small messages, 35,052 were unanswered 15 s after the last. Without the surge none was.
The inbox had under a third of the core. With a surge of 8 s, the store had saved 102,785 messages while 25,595 receipts had reached their senders, so once more most of the wait was not in the store's queue. No further fix was tried.

**Later work** made the inbox cheaper and lets it shed bulk. [A surge on five cores](../stalls.md#results) now delays chat by seconds at most.

**The short test still failed,** with 21,589 unanswered. In a trace, the store's mean wait was never over about 0.2 s. The messages without a receipt belonged to some 50 of the busiest streams,
while the client host carried up to 200 Mbit/s of bulk. We infer that their backlogs travel as bulk, and share the one core with attachments. With a longer drain all were answered, the slowest after 33 s.

**The last fix.** That inference was right. Behind a node that sheds, a conversation's backlog now [stays chat both ways](../full-machine.md), and waits for its rate.
With only the way out mended, 6,692 and 29,635 were unanswered. With both, two runs answered all, the slowest after 15.9 s, and attachments moved only afterwards.
The script's outcome depended on the core's speed, so these tests have replaced it: `TestABusyConversationStaysChatBothWaysBehindAnExitThatSheds`,
`TestAConversationsBacklogBehindASheddingNodeWaitsAsChat` and `TestAnExitAnswersABusyConversationAsChatThoughItKnowsOfNoShedding`.

# Replies that the source has are called not received

Status: open

**Found by** a model, the tester of the core.

**How it shows.** A service posts 1,100 files to a stream, with a text after each. The source reads every text and downloads no file. `replies_received` and `inbox list` then say 1,024, not 1,100, and reply 2 turns to `taken: false` once it is deleted.
It takes over 1,024 separate runs, in one stream, of files that are not downloaded or of replies that were deleted untaken. A reply that is still held has the right `taken`, and none is called taken that is not.

**Cause.** One row lists the runs of replies that a source lacks. To bound it, `arrivals.bound` joins the two oldest, and so adds the replies between them.

**Why no bounded store can mend all of it.** Each deleted reply was taken or not, in any pattern, so exact answers take a bit for every reply that a stream ever had. That breaks the promise that deleting leaves about 300 kB of a stream. A larger bound only moves the edge.

**What was considered, and not built.** The count alone could be exact, if the row also counted the replies that joining has added. But these may lie beyond `Kept`, as they do here, where they can still be deleted untaken, and the first start after an upgrade lists lacking replies in several passes.
Each such case would have to lower the count exactly once, and one that was missed would count a reply that never arrived, which is worse. It would also change the stored row, and leave `taken` wrong.

**Test.** `TestKnownBugReceivedRepliesCalledUnreceived`.

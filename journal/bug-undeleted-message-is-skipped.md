# A service skips a message whose deletion a restore undid

Status: partly fixed

**Found by** the tester of the fixes to reading, a model, with the script break-reading/01. It shows on fde07fa too.

**How it showed.** A message is deleted by mistake before the service has read it, and the service reads on. A restore brings the message back, behind the service's cursor. The service never gets it, and its next trim deletes it again.

**Cause.** A backup from the past of the copy that was read counts as read. That leaves out what was deleted in between.

**Fix.** A look at a message proves nothing, but a reader that goes on from its cursor has taken it. The ledger lists each message that is deleted ahead of all such readers, and marks it before a page passes over it.
In each new term, before any read or trim, the inbox moves the marked messages that exist again to the end of the log. Each keeps its ID and time. Nothing else comes again, and a Bookmark sees a new cursor.

**What was rejected.** Renumbering would repeat everything, and a Bookmark would take the message for read. To move every deleted message that some page has passed over would make a service act twice after one `follow --after 0` and an ordinary restore.

**What is left.**

- A second reader that followed the log past the message looks just like the service. One of the two had the message and the other did not, and both show the same cursor afterwards. To repeat here would make a service that deletes what it has read act twice after an ordinary restore.
- A deletion counts for nothing while other processes run, since one cannot know how far their readers have come. The databases could record that, at a commit for each page. That was not tried.
- A trim is taken at its word, and the ledger keeps between 3,072 and 4,096 deletions.

In these cases, start the service from cursor 0 after the restore, and let it go by `id`.

**Tests.** `TestAMessageThatWasDeletedUnreadComesOnceAfterARestore`, `TestAMovedMessageLeavesItsStreamWhole` and `TestAMessageThatWasReadAndDeletedDoesNotComeAgain`. `TestKnownBugUndeletedMessageIsSkipped` shows the second reader.

**Cost.** Deleting a message that was in no page writes the ledger. A moved message follows later ones of its stream, its old cursor no longer names it, and `retention` reaches it late.
A kill can make the ledger forget how far the service had come. If a message is then deleted and another reader passes it before the service is back, a restore gives it to the service again.

**Found since** by the tester of that fix, a model, on both stores. The message is still skipped if a trim deleted it, if the inbox was killed after the deletion, or, after a second deletion, at a second restore. On the embedded store it also showed with `retention`.
`bench/bugs/undeleted/trimmed.sh` and `forgotten.sh` show those. The fix also brought [a bug of its own](bug-moved-message-is-out-of-place.md).

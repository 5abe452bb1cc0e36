# A service skips a message whose deletion a restore undid

Status: partly fixed

**Found by** the tester of the fixes to reading, a model, with the script break-reading/01. It shows on fde07fa too.

**How it showed.** A message is deleted by mistake before the service has read it, and the service reads on. A restore brings the message back, behind the service's cursor. The service never gets it, and its next trim deletes it again.

**Cause.** A backup from the past of the copy that was read counts as read. That leaves out what was deleted in between.

**The first fix** moved the message to the log's end, if the inbox believed that the service had passed it. Its tester, a model, showed that a trim, `retention`, a kill and a second restore still made the service skip, and that the move [brought a bug of its own](bug-moved-message-is-out-of-place.md).

**Fix.** The inbox no longer guesses which reader is the service.

- `cursors.json.unread` has how far pages have come, and the stretches beyond that which were deleted. Every way of deleting writes it first.
- In each new term, the inbox issues a new cursor for each such message that exists again and that a page has passed. The message does not move. It is *offered* under that cursor to any reader that is past its place, and a trim spares it until then.
- Once a page has held the message in its place, the offer is withdrawn. So a reader that has passed nothing gets it once, and in order.
- In any doubt a message counts as read, which is what fde07fa did. The file is marked inexact before a page goes further than it says, and is made exact by the next sweep, deletion or stop.

**What was rejected.** Renumbering, or `unknown_cursor` with a `resume` before the message, repeats all that follows it, and a Bookmark takes the message for read. A move that waits until a reader shows an old cursor is still out of order for a service that is behind, if that reader is another.

**What the model found in the fix.** A `resume` can equal the message's own cursor. A message can be deleted again, and its offer passed too. To drop the unused cursors between two messages of a page also dropped a third that was deleted again.

**Found in the fix** by its tester, a model, on real processes.

| What happened | Fix | Test |
| --- | --- | --- |
| Deleting a stream through the service's cursor deleted a message that was still to be offered. | It makes the offers first, and spares their messages. To spare them always would keep them for good from a service that deletes by the cursors of a stream's pages. The `delete` command deletes all that it counted. | `TestDeletingAStreamSparesWhatIsStillOffered`, `TestDeletingAStreamAgainAfterARestoreLeavesNothing` |
| A service that restarted from 0, or a `follow` from the head, made the inbox forget the deletions that it passed. | The file records how far looks have come. Only a deletion of what was in a look is forgotten. | `TestStartingFrom0OrTheHeadForgetsNoUnreadDeletion` |
| A second restore sent a Bookmark back. It took the message in its place for read, and that page withdrew the offer. | Once a reader is sent back to before it, the log has the message only under the new cursor. To keep both places would give it twice. | `TestAReaderThatIsSentBackGetsWhatItPassedUnderANewCursor` |

So a reader that started from `head` is offered what nobody has had, and after a reader was sent back, even one that had passed nothing gets the message late.

**What is left.**

- Another reader has had the message, before the deletion or after the restore. One of the two had it and the other did not, and both show the same cursor afterwards. To repeat here would make a service that deletes what it has read act twice after an ordinary restore. A reader that starts from `head` counts as having had all that the store then holds.
- One such pair of histories is decided the other way. Once any reader has shown a cursor, a page from 0 is only a look until someone reads on from it, since that is how an operator finds what to delete. If it was the service's page, the service deletes from it, and another reader passes the gap before the service's next call, a restore gives it that message again, with the same `id`. On fde07fa the other reader skips it.
- A process cannot know how far the readers of others have come, so it forgets all while others run. The databases cannot hold that record, since the restore takes it back with the deletion. Each page and each deletion would have to reach every machine's folder before it is answered, so one that is down would stop all reading. Without that, a process that offers what it has not seen in a page repeats all that the service read and deleted through another, after every ordinary restore. Neither was built. Pages that another folder served while this one was down, and a folder that was put back, are unknown too. With a second reader, that can repeat a message in the same way.
- After a kill within 10 s of a page, all that the store then holds counts as read. Deletions before the kill are kept.
- So does all that it holds at the upgrade, since an earlier release left no record of its pages. A reader that then shows an earlier cursor may be the service, or another reader behind a service that has had the message.
- A reader of one stream's pages is offered nothing (`TestKnownBugStreamsReaderSkipsAnUndeletedMessage`). Those pages are also how a reporter looks, and `inbox read` and `inbox delete STREAM` ask for just what such a reader does. So a message that is deleted by those means has always been in a page, as in the first case above. The test's requests are also those of a reader that has had all three messages and deleted one, and of another that then looks. A record for each stream would help only after a mistaken trim or `retention`, and was not built.
- The file keeps 4,096 stretches and 131,072 offers.

In these cases, start the service from cursor 0 after the restore, and let it go by `id`.

**Tests.** `TestDeletionsAndRestoresMisleadNoReader` plays seeded histories of readers, lost pages, every way of deleting, kills and restores, and `-histories 1500` passes too. There are also `TestAMessageThatWasDeletedUnreadComesOnceAfterARestore`, `TestAMessageThatWasReadAndDeletedDoesNotComeAgain`, `TestWhatIsOfferedGoesByItsNewCursor` and `TestWhatAnotherProcessMayHaveGivenIsNotOffered`.
`bench/bugs/undeleted/trimmed.sh` and `forgotten.sh` now pass on both stores. `TestKnownBugUndeletedMessageIsSkipped` shows the second reader.

**Cost.** One more small file. It is written twice in each 10 s in which the log is read, before each deletion of a message that was in no page, and before a look that comes further than any. A reader that has passed a message gets it after later ones of its stream.

**Found by the tester of the repairs,** a model. Both are fixed.

| What happened | Cause | Fix |
| --- | --- | --- |
| `inbox follow` skipped the message if too old a backup was restored just before the right one. | The reader was sent back while there was no offer to mark. It then met the message in its place, and its Bookmark took that for read. | The file records the parts of the log that a reader was sent back over, and a later offer from there is marked as it is made. An `unknown_cursor` from deleting a stream counts too. |
| A service died with the page that had the offer, and its repeated `DELETE streams/STREAM?through=CURSOR` deleted the message. | A page counted as acted on once it had left. | The message is spared until a page of the log has had the offer, and a page of its stream has then had the message. Only a service that deletes by such pages needs an earlier cursor to delete it. |

To spare it only until a reader has read on from the offer was rejected, since that reader may be a `follow` while the service is down.
The last step of `TestDeletingAStreamSparesWhatIsStillOffered` demanded just that deletion. It now demands that the message stays, and that it goes after a page of its stream.
The cost is that such a message stays until it is deleted by a later cursor or by the `delete` command. If someone reads the stream between the lost page and the repeated call, the message is still deleted.

`TestABookmarkGetsAnUndeletedMessageThoughTooOldABackupCameFirst`, `TestARepeatedDeletionSparesAnOfferWhosePageWasLost` and `TestMistakenDeletionsAndRestoresMakeNoServiceSkip` fail without the fixes.
The last plays seeded histories with a real Bookmark, restores in both directions and lost pages, and `-mistakes 100` passes too. `bench/bugs/undeleted/too-old.sh` and `lost-page.sh` show both on real processes.
The first histories never found the first case, since a Bookmark takes a gap for read only once some 256 later messages have followed it.

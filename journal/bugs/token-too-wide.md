# A reporter's token reached other reporters' tips

Status: partly fixed

**Found by** the review of what the project had admitted.

**How it showed.** Any named token read unsealed streams, and could fill any stream's room for replies. With `--may-delete` it deleted tips that were sealed for others, even unread, and `reporter delete STREAM` did so without being asked.

**Cause.** An envelope does not name its reporters, so the inbox could not tell whose a tip was.

**Fix.** A new token reads only envelopes, and changes something only with [a proof](../../docs/messages.md#sealed-tips) that comes from opening one.
To answer in a stream, a reporter shows the source's public key, of which the stream's ID is a digest. That is inside every tip, so it works for those that are stored. To delete a tip, it shows a secret from inside, whose digest is a stanza of the envelope's header.
A token's secret says whether it is narrow. A flag in the store alone would be dropped by an earlier release that rewrites the row, which would widen the token.

**Found by the tester of that fix,** a model. `reporter delete STREAM` said "Deleted" when it had been refused in a stream with only replies. One damaged file stopped all of it, and a damaged reply could not be withdrawn.
The command now tells of a refusal, and deletes all that it can open. The stream's proof serves for any reply, and for a file whose start is damaged (`TestWhatCannotBeReadKeepsAReporterFromDeletingNothingElse`).
Only the operator can delete a damaged text, or an earlier release's reply in a stream with no tip left.

**Not taken.** To tie a token to a card, envelopes would have to name their reporters to whoever seizes the store. To go by the token's name would trust a label that the operator chooses freely.

**Earlier releases' tokens** at first stayed as wide as ever, and `token list` marked them. They now open nothing, and their error says to replace them (`TestATokenThatAnEarlierReleaseMadeTooWideSaysToReplaceIt`).
The sixth release stored a token with `--all-streams` in the same bytes, so those stop too. A new one has a flag for that.

**Tests.** `TestAReportersTokenChangesOnlyWhatIsSealedForItsReporter`, `TestAReportersTokenReadsNothingUnsealed` and `TestOnlyAnEnvelopesReaderCanProveIt`.

**Cost.** An envelope grows by about 100 bytes. A reporter of an earlier release cannot answer or delete with a new token, and an inbox process of one does not narrow it. `reporter delete --message` searches the streams for its tip.

**What stays** (`TestKnownBugTokenTooWide`). A token fetches every envelope, since only trying a key shows whose one is.
And whoever can open all of a stream's tips can end an unfinished upload that is for a colleague alone. That has had no receipt, so its source still has the file.

**The argument, checked** by a model that did not write it. It holds for an envelope's start, which is all that a key must be tried on. The rest of a long one could need a proof, which has not been tried.

**An attempt that was taken out.** 5d77deb0 let a new token delete only its own reporter's sealed replies, and no upload. `TestSealedNewsroom` then failed: a reporter who may not delete relies on a colleague who may, to take a reply back. It also left unfinished uploads in a stream that its only reporter had deleted.

**Second fix.** The stream's proof deletes uploads and colleagues' replies only together with the proof of every tip that the stream holds. So a colleague who shares all of a source can still take a reply back, and a stream's only reporter still clears its uploads, which the attempt had broken.
In any other stream, `reporter delete` takes the reporter's own tips and received replies, and says what it has left. The tests are `TestOnlyWhoeverCanOpenEveryTipDeletesAColleaguesReplies` and `TestTooManyTipsToProveAreStillDeletedWithTheirReplies`.

**Its cost.** The inbox reads the start of up to 256 tips for such a call. In a longer stream, or beside a damaged text, only a reply's writer or the operator can withdraw it, and `reporter delete` clears the replies after the tips.
A reporter's program of the sixth release sends no such proofs, so it must be upgraded to delete a stream, as the error says.

**A test was replaced.** In `TestSealedNewsroom`, a reporter withdrew a colleague's two replies in a stream with tips for that colleague alone. That is now refused, and the same token withdraws both with the colleague's key.

**Third fix.** Whoever had one tip of a stream could still delete the envelopes there that have no proof, which are from before the sixth release. Those now take [the key of age's header check](junk-cannot-be-deleted.md), which only their readers can derive.
Its cost is that a reporter's program must be upgraded to delete them, and that such a file among the replies can be withdrawn only by whoever can open every tip. The test of proofs had expected the stream's proof to serve for them, and now expects a refusal.

# A source could send junk that no reporter could delete

Status: fixed

**Found by** a model that tested guards and bad input.

**How it showed.** A tip whose proof did not fit its header, or whose header had over 64 KiB, was listed and shown. Delete failed, blamed the token, and left the source's later tips too.

**Cause.** The inbox took only the proof that the header digests, and the source chooses both.

**Fix.** Whoever can open a tip can prove it. In place of a proof that does not fit, a reporter shows the key of age's own check of the header, which comes from the file key and does not open the content. A header that is longer than any of ours takes the stream's proof. Rejecting such tips would have hidden them, and left them in the store. Delete also goes on past a tip that is refused.

**Cost.** It needs the inbox's upgrade too.

**Tests.** `TestWhoeverCanOpenAnOddTipCanProveIt` and `TestATipThatTheInboxWillNotDeleteKeepsNoOther`.

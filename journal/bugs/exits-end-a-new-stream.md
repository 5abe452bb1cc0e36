# Two exits could end a new stream, or any transfer

Status: partly fixed, and no fix is possible for the rest

**Found by** the model that listed the promises, as a difference between the threat model and the Go doc of `ErrWrongInbox`.

**How it showed.** After three wrong keys or "not allowed" answers through two exits, a stream that had never reached its inbox ended. So did an upload or a download of any stream, since each starts with no history of its own.
A resumed stream that had sent only files counted as new too. Nothing was lost: the calls said "not saved", with a false cause.

**Cause.** The stream took the exits' word although it had better evidence.

**Fix.** No exit's word ends a stream or a transfer if the inbox has ever answered that stream, or if the consensus has a prekey signed by the address's key or a successor. Authorities fetch one from each inbox that the charter names in full.
A destination that the consensus itself forbids still ends a new stream at once.

**Tests.** `TestNoExitsEndANewStreamToAListedInbox` and `TestNoExitsEndTheTransferOfAStreamThatHasReachedItsInbox`.

**Cost.** With a listed key and a place that another inbox holds, or that no exit may reach, a call now fails at its deadline and not within seconds. Its error names the same cause.

**What stays open.** An inbox that the charter allows only by a pattern has no prekey listed. Two histories then look alike: the user mistyped the key, or the exits lie. All that the source sees comes through those exits.
To try on for ever would hang every app that waits on a mistyped address without a deadline, and to ask every exit would show each of them the user's attempt. `TestKnownBugExitsEndANewStream` shows it. Resuming the stream tries again.

**Checked again, and not built.** The waiting calls could return `ErrWrongInbox` while the stream tries on. The same two exits would then still have the user told that the address is wrong, which is all the harm there is.
It would add new harm: a mistyped address would be shown to one exit after another, and an app that waits on `Done` would hang. The source has no evidence but the exits' word, so any rule that reports a mistyped key in bounded time also believes that many lies.

**An attempt in code.** We let no exit's word end any stream. The test above then passed, and `Status` named the wrong key. But a mistyped key is never listed, so its stream no longer ended, and `TestAWrongKeyThroughEveryExitEndsANewStream` failed.
A program that follows the manual, and waits without a deadline or on `Done`, would hang on a typing mistake. That is far likelier than two hostile exits and an unlisted inbox, so it was undone.

# A sealed reply that was posted again after a restore arrived twice, and could not be read

Status: fixed

**Found by** the tester of sealed tips, a model.

**How it showed.** A reporter repeated `reply --key` after a restore. The source got a new reply that was withheld as a copy, and `--all` no longer showed the text or the file.

**Cause.** Each run seals a new envelope, which gets another ID. The source numbered replies by their IDs before it looked at their tags.

**Fix.** In a conversation that has had a loss, a reply whose tag was shown before takes that one's number, and counts as seen. A file is known by the part of its tag that is in its name at the inbox, which must match once it is opened.
Without a loss, a copy is still withheld aloud. `--all` shows such a copy only if its original is gone, and then under the original's number.

**Not taken.** An ID from the key alone would have a download go on with the bytes of another envelope.

**Tests.** `TestASealedReplyThatIsPostedAgainAfterARestoreArrivesOnce` and `TestACopyOfADeletedSealedReplyIsShownAgainOnlyUnderThatOnesNumber`.

**Cost.** The reply has another ID when it is shown again. A file that only an earlier release has announced still comes once more, as a copy.

# Word that a reply is withheld or deleted counts as having shown it

Status: fixed

**Found by** the tester of the fixes to replies, a model.

**How it showed.** A reply was withheld, and the source then took an invitation with its signer. The page confirmed it with no browser attached, and after a restore `replies` took it without printing it. A withdrawn reply that a restore brought back was confirmed unseen if it was sealed, and otherwise shown under two numbers. The newsroom could then delete a text that nobody had read.

**Cause.** A reply was `Seen` if anything had been shown under its ID, even only such word.

**Fix.** A text is `Seen` only if that text was shown. One that was withheld comes as new under its number, and one that came back comes once, as new. Either waits for `Commit`, and ends the round of unfinished sends, as any new reply does.

**Test.** `TestAReplyThatWasWithheldIsNewOnceItOpens` and `TestAReplyThatWasCalledDeletedIsNewOnceWhenItComesBack`.

**Cost.** With `All`, a sealed text from before the last 16,384 comes as new.

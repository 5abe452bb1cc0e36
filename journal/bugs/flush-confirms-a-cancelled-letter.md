# `Flush` returns nil for a letter that another call has cancelled

Status: fixed

**Found by** the tester of the library, a model.

**How it showed.** An app's `Flush` waited behind the page's, and the user stopped the letter on the page. The app was told that it was saved.

**Cause.** `Flush` took a letter's absence from the outbox for its receipt.

**Fix.** The conversation's file lists the last 1,024 cancelled letters, by the random names of their records. `Flush` sends the others, and returns `ErrLetterCancelled`.

**Test.** `TestFlushDoesNotConfirmALetterThatAnotherCallCancels`.

**Cost.** An unlocked file shows how many letters were cancelled.

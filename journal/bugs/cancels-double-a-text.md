# A queued text arrives twice behind many cancelled letters

Status: fixed

**Found by** the design of the outbox, which accepted it.

**How it showed.** A row of texts is held up on its way, and its first letter is cancelled, four times or more. If one of the first rows then arrives, the texts behind are delivered again, under the same `id`.

**Cause.** A text kept only the last three of the places that it had had behind cancelled letters.

**Fix.** It gives up none. A text that has three no longer travels behind another, and takes its next place at the very end of the stream, which never has to be set aside.

**Test.** `TestATextArrivesOnceBehindAnyNumberOfCancelledLetters`.

**Cost.** Such a text takes a round trip of its own.

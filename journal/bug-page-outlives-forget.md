# A page can go on showing a forgotten conversation

Status: open

**Cause.** The page looks at its conversation's file once a second. If `forget` and a new `send` both fall between two looks, as while `open` is suspended, and either file is locked, it sees only a file that it cannot open. A change of passphrase looks the same. The page then sends nothing and erases no conversation, but keeps its texts on show.

**Why it is open.** Going blank in both cases would erase the draft of a user who has only run `lock`. A mend needs a phase that hides the texts and keeps the draft.

The test is `TestKnownBugPageOutlivesForget`.

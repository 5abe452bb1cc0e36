# `forget` left replies' files that a page was saving

Status: fixed

**Found by** the tester of the fixes to replies and the page, a model.

**How it showed.** `forget --keep-entry` exited with 0 during a fetch, and readable files stayed.

**Cause.** The page notices forgetting within a second, and went on saving after the folder had been emptied.

**Fix.** A fetch holds a share of a lock. Forgetting erases the conversation, waits for that lock, and only then erases the files.

**Test.** `TestForgettingWaitsForAPageThatIsSavingFiles` failed in 6 of 6 runs without the wait. Its first form, with sealed files, had passed without it.

**Cost.** `forget` waits about a second for such a page, and fails after a minute if that is suspended.

# Some promises have no test

Status: open

**Found by** the review of what the project's own journal and manual admit (K72).

**Cause.** docs/promises.md marks the parts that no test holds. CI also runs neither the black-box check nor the scripts of restricted networks.

**Why it stays.** The losses and wrong answers came first, and no work has gone into this yet.

**Test.** `TestKnownBugPromisesUntested` counts the marks.

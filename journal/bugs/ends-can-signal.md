# Colluding ends can mark a user

Status: open

**Found by** the review of what the project's own journal and manual admit (K27, K46).

**Cause.** No seal covers a returning cell's precedence, so an exit can write a tag there, which an entry reads. Forward cells have a [sealed precedence](../sealed-precedence.md), but an entry can still send chosen chat as bulk. An inbox can also send one stream to an address of its own.

**Does it break a promise?** Yes: "a changed cell is never taken" does not hold for those bits.

**Why it stays.** The exit is the rightful author of a returning cell's precedence, so no seal can help. Having middles turn an entry's bulk back into chat was tried, and made first messages slower.
Colluding ends could still signal by drops and timing.

**Test.** `TestKnownBugEndsCanSignal`.

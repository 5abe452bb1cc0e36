# `taken` can be wrong for a reply that an early release deleted

Status: partly fixed

**Found by** the model that wrote the upgrade of the store.

**How it shows.** A reply that the second or third release withdrew can be listed as taken. A file that was fetched under one of them can be listed as untaken.

**Cause.** Those releases [left the same rows](naming-replies.md#a-file-that-an-earlier-release-deleted) for a reply that was taken and for one that was withdrawn, and their sources' states list no downloads.

**Why it stays.** Both histories leave the same bytes at both ends, so neither `true` nor `false` is right for all. A third value would break the programs that read `taken`, and a store that is already upgraded no longer shows which deletions came before that.

**Test.** `TestKnownBugOldDeletionCalledTaken`.

**The argument, checked** by a model that did not write it. That neither `true` nor `false` can be exact holds. That the wrong answer must stay does not.

**Fix.** A deleted reply from before store format 4 has `taken_unsure` if it counts as taken, or if its stream was trimmed, and `inbox reply` and `withdraw` then say that they cannot tell (`TestTheFateOfAReplyThatAnEarlyReleaseDeletedIsCalledUnsure`).
A program that reads only `taken` still gets the guess.

**Cost.** Such a reply is also called unsure if a later release deleted it.

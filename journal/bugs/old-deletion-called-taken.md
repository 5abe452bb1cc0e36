# `taken` can be wrong for a reply that an early release deleted

Status: fixed

**Found by** the model that wrote the upgrade of the store.

**How it shows.** A reply that the second or third release withdrew can be listed as taken. A file that was fetched under one of them can be listed as untaken.

**Cause.** Those releases [left the same rows](../naming-replies.md#a-file-that-an-earlier-release-deleted) for a reply that was taken and for one that was withdrawn, and their sources' states list no downloads.

**First attempt.** Such a reply had `taken_unsure` beside a guess in `taken`. A program that read only `taken` still got the guess, as did `replies_received`.

**Fix.** A reply has a `fate`, which can be `unknown`. That is so for each reply from before store format 4 that is deleted, or is a file that is not known to have been fetched. `taken` and `replies_received` cover only the sure ones.

**Cost.** Such a reply becomes unknown even if a later release deletes it, since the store does not record when a deletion came. A list of streams scans the replies that a stream still holds from those formats.

**Tests.** `TestTheFateOfAReplyThatAnEarlyReleaseDeletedIsUnknown` and `TestAnInheritedFileIsUnknownUntilItIsFetched`.

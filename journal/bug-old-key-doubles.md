# A very old retry is delivered again

Status: open

**Found by** the review of what the project had admitted.

**How it shows.** A service repeats a keyed reply without a `serial`, after the reply was deleted and its stream has had 4,096 later keys. The source gets it again, under its first ID. A busy stream has that many in seconds.
A file that a source sends again after 1,024 others likewise arrives again.

**Cause.** The store forgets old keys, and a forgotten key looks like a new one.

**Why it stays.** [No bounded store can recognise every old key](naming-replies.md#keys), unless the request says how old it is, as a `serial` does. To have it carry its first try's `keys_forgotten` would only be a second such option.
Keeping each key for some minutes too would narrow the bug, at a row for each reply in that time. That was not built.

**Test.** `TestKnownBugOldKeyDoubles`.

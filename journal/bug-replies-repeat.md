# Old replies come again after some restores

Status: partly fixed. No fix is possible if the inbox's folder goes back too, and one is left to try if it does not.

**Found by** the project's own black-box check (the script sources/k9), and by the model that tested operators' tools (operator/11).

**Cause.** A stream's state remembers 32 series of replies, and a state from before version 3 remembers only its last reply. A restored store may hold a reply from beyond that, which it does not have as kept.

**Fix.** The commands' conversation file has no limit of 4 kB, so it now keeps the series that the state forgets, up to 4,096. When such a reply comes again, `replies` says so in one line and does not show it.

**Tests.** `TestAnOldReplyIsNotShownAgainHoweverManySeriesARestoreLoses`, which also checks that a rival reply under the same number is shown. `TestASourceWarnsOfRepeatsOnlyBeyondWhatItRemembers` holds the warning.

**Cost.** The file grows by 22 bytes for each series beyond 32.

**What stays open.** Two histories look alike. In one, the source had reply 1, and the backup is from before it fetched that. In the other, the inbox went back before the source fetched it, the source got another reply 1,
and the inbox has now returned to the first copy. The store is the same in both, byte for byte. Only the source's memory of that one series differs.

- A state from before version 3 never recorded it, so the script operator/11 still shows the repeat.
- An app's state would need an entry for every series, since the store may return to any of them, and it must stay under 4 kB. `TestKnownBugRepliesRepeat` shows that.

There the reply is repeated, with the warning `RepliesMayRepeat`, since the other choice skips one.

**Tried or rejected.** A Bloom filter would bound the state, but each false match would skip a reply. Packing the state tighter gives about 200 series for a new format, and only moves the limit.
Carrying a series on through a restart needs proof that the store is no copy, and a snapshot of a disk leaves none.

**Left to try.** The two histories leave the same store, but not the same folder. `cursors.json.replies` could mark how far each series was kept, and `lastHad` could take such a mark as it takes the store's own `Kept`.
That was not built. It needs the tag of every series that a confirmation passes, which is a further read of the store for each one, and a wrong mark would skip a reply where today one is repeated with a warning.

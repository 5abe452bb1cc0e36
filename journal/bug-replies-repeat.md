# Old replies come again after some restores

Status: partly fixed. No fix is possible where the inbox's folder has no record, as when it goes back too.

**Found by** the project's own black-box check (the script sources/k9), and by the model that tested operators' tools (operator/11).

**Cause.** A stream's state remembers 32 series of replies, and a state from before version 3 remembers only its last reply. A restored store may hold a reply from beyond that, which it does not have as kept.

**Fix.** The commands' conversation file has no limit of 4 kB, so it now keeps the series that the state forgets, up to 4,096. When such a reply comes again, `replies` says so in one line and does not show it.

**Tests.** `TestAnOldReplyIsNotShownAgainHoweverManySeriesARestoreLoses`, which also checks that a rival reply under the same number is shown. `TestASourceWarnsOfRepeatsOnlyBeyondWhatItRemembers` holds the warning.

**Cost.** The file grows by 22 bytes for each series beyond 32.

**The second fix,** for apps. `cursors.json.replies` marks how far each series was kept, and `lastHad` takes such a mark as it takes the store's own `Kept`, only for a reply that the source has forgotten.
`TestTheFolderRecallsTheRepliesThatASourceHasHadAndForgotten` also checks that a later reply of the same series, which the source never had, still comes.

- A mark is written after its commit, so a missing one only repeats a reply. Another's mark passes for it in at most 4 of 10^9 lookups, and only a source that has forgotten a series causes any.
- It goes by the series' ID, which only the store and the source know. So the file alone, or with a stream's ID, shows nothing new. With an older copy of the store it shows which of that copy's replies were taken since, as the present store does.
- One mark of the stream's highest kept number would need no reads, but would skip a rival reply that this folder never heard of.
- The tags come from the trail, whose last 8 are in the stream's record. Each confirmation costs one unsynced write and about 30 bytes of news. One that passes more than the last 8 reads the trail's pages, and fails if one is damaged.

**What stays open,** where the folder has no mark: it went back too, its process was down, or an earlier release took the confirmation. Two histories look alike. In one, the source had reply 1, and the backup is from before it fetched that. In the other, the inbox went back before the source fetched it, the source got another reply 1,
and the inbox has now returned to the first copy. The store is the same in both, byte for byte. Only the source's memory of that one series differs.

- A state from before version 3 never recorded it, so the script operator/11 still shows the repeat.
- An app's state would need an entry for every series, since the store may return to any of them, and it must stay under 4 kB. `TestKnownBugRepliesRepeat` shows that.

There the reply is repeated, with the warning `RepliesMayRepeat`, since the other choice skips one.

**Tried or rejected.** A Bloom filter would bound the state, but each false match would skip a reply. Packing the state tighter gives about 200 series for a new format, and only moves the limit.
Carrying a series on through a restart needs proof that the store is no copy, and a snapshot of a disk leaves none.

**After a long backlog.** A tester of later fixes, a model, had a source get a reply twice with no warning after one restore, or hear of one loss twice. fde07fa does that too. A deleted reply that is 1,024 behind comes without its tag, so the source's recall has a hole there, at which the inbox's search by halving stopped.
The search now starts from the last reply that the recall names, among the ends of its series and the store's last 1,024 (`TestAReplyWithoutATagMakesNoLaterOneRepeat`, which fails without that). It can still stop early if the backup ends within the series after the hole, and over 1,024 replies have been posted since the restore.
`TestKnownBugRepliesRepeatAfterTwoBacklogs` shows that with 1,600 each time. With 1,040 the halving steps over the hole. No fix was tried in code. A hole can be of any length and span whole series, so only a walk through all the held replies is sure to pass it, and each hello after a loss would then read a whole backlog.

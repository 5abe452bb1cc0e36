# A source that is told of a real loss can be warned of messages that remain

Status: partly fixed

**Found by** the black-box runs with seeds 65002 and 66002. The checker allows both warnings, in `lostWhatItLeapt` and `lostWhatAFileOvertook`.

**How it shows.** A restore takes a message, and the source is told so. It is also told that earlier ones may be gone, although the inbox has them.
That takes a message that the state has no receipt for, or over a hundred later items. The same goes for files. No loss is hidden, and nothing that remains is called gone.

**Cause.** [The last saves](last-saves.md#what-stays-unsure) clear a kind only if all of it remains. Otherwise a state can ask only about what it lists, and a rival copy of the store may hold other messages under the other numbers.

**Not taken.** We meant to take the two allowances out of the checker once [needless doubt](bug-needless-doubt.md) was mended. But both apply only where a message really is gone, which that fix leaves as it was.
Without them, a run would fail whenever its faults happen to bring this case about.

**Tried, and not kept.** A state kept its base at a leap, and cast no doubt if all that it had no receipt for lay beyond the store's last message. The test passed.
But a restore to after the leap, which is exact today, then cast doubt instead (`TestALossThatSparesALeapIsExact`).

**Fix.** The base still moves, but it is not needed if the store shows that it holds the state's own message under each of its numbers. All the others are then past its last, and are named as gone.
That applies only to a state with one mark and no earlier loss, in which no number can have two messages. A conversation worked this out already, so only a `Stream` gains. It costs no change of format.

**What stays.** A state leaps to message 3, and the store goes back to 2. The state has only the hash of 3, and no text from which to work out that of 2. So the store's 2 may be a rival's, and a second base would not decide it.
Only a fork's refusal that listed the messages leapt over would, for as many as fit in the recent list. That is left to try, and `lostWhatItLeapt` stays until then.
Under `lostWhatAFileOvertook`, a message without a receipt really is gone. It may be another copy's, whose source was told "Saved", so the warning is due. Only its words, which speak of earlier ones, are too wide.

**Tests.** `TestALossThatTakesAWholeLeapIsExact` has the history of the former expected failure. `TestKnownBugALossCastsDoubtOnTheRest` now has a backup from within the leap.

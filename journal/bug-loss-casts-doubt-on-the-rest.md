# A source that is told of a real loss can be warned of messages that remain

Status: open

**Found by** the black-box runs with seeds 65002 and 66002. The checker allows both warnings, in `lostWhatItLeapt` and `lostWhatAFileOvertook`.

**How it shows.** A restore takes a message, and the source is told so. It is also told that earlier ones may be gone, although the inbox has them.
That takes a message that the state has no receipt for, or over a hundred later items. The same goes for files. No loss is hidden, and nothing that remains is called gone.

**Cause.** [The last saves](last-saves.md#what-stays-unsure) clear a kind only if all of it remains. Otherwise a state can ask only about what it lists, and a rival copy of the store may hold other messages under the other numbers.

**Not taken.** We meant to take the two allowances out of the checker once [needless doubt](bug-needless-doubt.md) was mended. But both apply only where a message really is gone, which that fix leaves as it was.
Without them, a run would fail whenever its faults happen to bring this case about.

**Tried, and not kept.** A state kept its base at a leap, and cast no doubt if all that it had no receipt for lay beyond the store's last message. The test passed.
But a restore to after the leap, which is exact today, then cast doubt instead (`TestALossThatSparesALeapIsExact`). A state needs a base on each side of the leap, and a hello that asks about both. That is left to try.

**Test.** `TestKnownBugALossCastsDoubtOnTheRest`.

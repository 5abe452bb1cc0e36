# A source that is told of a real loss can be warned of messages that remain

Status: fixed

**Found by** the black-box runs with seeds 65002 and 66002. The checker allows both warnings, in `lostWhatItLeapt` and `lostWhatAFileOvertook`.

**How it shows.** A restore takes a message, and the source is told so. It is also told that earlier ones may be gone, although the inbox has them.
That takes a message that the state has no receipt for, or over a hundred later items. The same goes for files. No loss is hidden, and nothing that remains is called gone.

**Cause.** [The last saves](../last-saves.md#what-stays-unsure) clear a kind only if all of it remains. Otherwise a state can ask only about what it lists, and a rival copy of the store may hold other messages under the other numbers.

**Not taken.** We meant to take the two allowances out of the checker once [needless doubt](needless-doubt.md) was mended. But both apply only where a message really is gone, which that fix leaves as it was.
Without them, a run would fail whenever its faults happen to bring this case about.

**Tried, and not kept.** A state kept its base at a leap, and cast no doubt if all that it had no receipt for lay beyond the store's last message. The test passed.
But a restore to after the leap, which is exact today, then cast doubt instead (`TestALossThatSparesALeapIsExact`).

**Fix.** The base still moves, but it is not needed if the store shows that it holds the state's own message under each of its numbers. All the others are then past its last, and are named as gone.
That applies only to a state with one mark and no earlier loss, in which no number can have two messages. A conversation worked this out already, so only a `Stream` gains. It costs no change of format.

**What stayed.** A state leaps to message 3, and the store goes back to 2. The state had only the hash of 3, so the store's 2 might have been a rival's.

**Second fix.** The source learns what it leaps over from the inbox's list, and [a loss is the difference of two lists](../names-and-lists.md).

**Tests.** `TestALossThatTakesAWholeLeapIsExact`, `TestALossFromWithinALeapIsExact` and `TestEachLossIsExactAndNothingArrivesTwice`.

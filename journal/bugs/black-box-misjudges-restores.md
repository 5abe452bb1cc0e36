# The black box misjudged some runs with restores

Status: fixed

**Found by** the tester of the fixes to reading, a model, in judging a change to the checker and in a fresh run with `--spread --restores 25`.

**Too lenient.** Since a restore of one database need not send the service back, the checker accepts a message that was saved anew. But one restore excused any number of repeats, and any order among them.
A restore now explains one repeat of a message, and one step back in a stream's numbers.

**A false alarm.** The run reported two silent losses. In both, a source with an old disk had got receipts for numbers that it had used before. A restore then brought back the first history, whose earlier messages the service had read and trimmed.
The service read the rest before the source had reconnected, and the source was told 0.6 s and 1.4 s later. A receipt now leaves a gap alone if the message after the gap had a receipt or a reading before it, and a restore may have come between.
A source that goes on untold is still reported at the end.

**Test.** New cases in `TestEachPlantedFaultIsFoundAndNothingElse`, whose earlier cases are unchanged.

**Checked** by a second tester, a model, who planted losses and repeats in records. `maySkip` hid none of four losses. But a restore excused one repeat of every message that had been sent before it, so a whole log could come again under new cursors unreported.
The excuse now needs a restore before the message's receipt, or another sending. One repeat is still excused wrongly: that of a message which was in flight during a restore, and which the restored store then saves twice.

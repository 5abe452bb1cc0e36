# A phone cannot tell which file is lost

Status: fixed

**Found by** the tester of the library, a model.

**How it showed.** One restore took file 3, and a second one file 2. Both times the listener was told of "the last file". Where only another copy's messages were in doubt, it got a loss with nothing set.

**Cause.** Package `mobile` passed on only the stream's loss, which counts files from the stream's end. After an earlier loss, that is not the end of the source's numbers.

**Fix.** A phone's loss has the runs of numbers that are gone, those to send again, and those in doubt. A conversation's loss counts as "the last" only what is last by the source's numbers, and its words name any other file and any doubt. A range of lost messages says so if it spans some that were told before.

**Test.** `TestAPhoneIsToldWhichFileIsLost` and `TestALossDoesNotNameAgainWhatWasToldBefore`.

**Cost.** None.

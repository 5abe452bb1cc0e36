# A loss counts among "the last saved" what the source never saw saved

Status: fixed

**Found by** the tester of the fixes to sending, a model.

**How it showed.** A `send` was killed before its receipt, or its file grew just before that. After a restore, "the last 2 messages saved" or "the last 2 files saved" included that part, so a source who counted back doubled an earlier one.

**Cause.** A text was known as its send's only by its receipt. A file got its number before the check that withheld its receipt.

**Fix.** A text without a receipt is known by the hash that it has in its place, and left to its send or the outbox. The place alone was tried first, and mistook another copy's text for it. A file that has changed gets no number. Once a letter has been cancelled, or the record of an interrupted send is gone, the advice gives only numbers.

**Test.** `TestASourceAcrossARestore`, `TestALossIsNotCountedFromTheEndOnceARecordIsGone` and `TestALossDoesNotCountAFileThatChangedBeforeItsReceipt`.

**Cost.** Such a conversation's advice never counts from the end again, and can name a number that the source was not shown.

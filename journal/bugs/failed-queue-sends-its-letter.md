# A letter whose `Queue` has failed is sent all the same

Status: fixed

**Found by** the tester of a source under disk faults, a model.

**How it showed.** The disk failed just after the conversation's file was renamed. The page refused the letter and did not list it. The source wrote a more careful one, and the first left ahead of it.

**Cause.** An update gives the same error before and after it has taken effect.

**Fix.** After an error, `Queue` looks for its record and takes that out again. If it cannot, or if a `Flush` may already have the letter, its error says that the letter may be in the outbox.

**Test.** `TestALetterWhoseQueueFailsLateIsNotInTheOutbox`.

**Cost.** None.

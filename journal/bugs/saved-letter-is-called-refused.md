# A letter of which a part is saved is called refused

Status: fixed

**Found by** the tester of the library, a model, by reading.

**How it showed.** A letter's text was saved, and its file passed the quota. The error of `Flush` or `Send` matched `ErrRefused`, which means never saved, though a queued letter even stays in the outbox.

**Cause.** The outcome of one part stood for the letter's.

**Fix.** No error of `Flush` matches `ErrRefused`, and none of a `Send` that has had a receipt. They still match their cause.

**Test.** `TestALetterOfWhichAPartIsSavedIsNotCalledRefused`.

**Cost.** None.

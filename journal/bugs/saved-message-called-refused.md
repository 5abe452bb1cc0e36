# After a crash, a message that was saved was called "not saved"

Status: fixed

**Found by** the model that tested the core. An app was killed before its receipt, sent its outbox again, and then closed the stream while offline or met a ban.

**Cause.** A stream called a message refused if that `Stream` had left no copy of it. It did not allow for an earlier run's copy. `Attach` with a `ResumeKey` had the same gap.

**Fix.** A resumed stream gives `ErrUnknown` until the inbox has shown that it lacks the message, by a welcome or by refusing it for quota or as a fork. So does an upload under a key on a resumed stream,
or under one whose last outcome was unknown. `send` knows whether its text is a repeat, and tells the stream.

**Test.** `TestWhatAnEarlierRunHadSavedIsNeverCalledRefused`.

**Cost.** A resumed stream that never connects gives `ErrUnknown` for messages that really are new. `Send` itself can now return that. A file that `send` could not deliver is mostly called "not known to be saved".

**Found by the fix's tester.** A stream forgot a key once its upload was saved. So a repeat on the same stream, after the app had deleted the file, was called "not saved". It now keeps the key (`TestAFileThatThisStreamHasSavedIsNeverCalledRefused`).

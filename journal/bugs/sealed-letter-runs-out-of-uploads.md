# A sealed letter that is queued again and again runs out of uploads

Status: fixed

**Found by** the tester of the source's commands, a model, by reading.

**How it showed.** A keyed letter that is cancelled in mid-upload and queued again uses up one of its file's 16 restarts each time.

**Cause.** Each copy is sealed anew, and so has other bytes, but all tried the same resume keys.

**Fix.** Each sealed copy has resume keys of its own. A reporter still knows a repeat by its label.

**Test.** `TestASealedLetterThatIsQueuedAgainHasNewUploads`.

**Cost.** None.

# A `lock` that failed had changed the passphrase

Status: fixed

**Found by** the tester of a source's disk faults, a model.

**How it showed.** After one I/O error, `lock` printed only "input/output error", and the old passphrase no longer opened the file.

**Cause.** An error after the renaming looked like one before it.

**Fix.** Such an error is marked. `lock` and `SetPassphrase` then say that the passphrase has changed, and to keep both.

**Not taken.** Undoing the change needs more writes to a disk that has just failed, and would put an unlocked file back. The tester's script asks for that, and so still reports the old passphrase as wrong.

**Test.** `TestALockThatFailsLateSaysWhichPassphraseHolds` failed before.

**Cost.** None.

# A stop could make the embedded store panic

Status: fixed

**Found by** the tester of the PostgreSQL fixes, a model, in an ordinary run of the inbox's tests on a busy machine. It was not shown on the real program.

**How it showed.** The process died in Pebble's scheduler, with "unlock of unlocked mutex". A stop that does so loses nothing, but skips its erasing.

**Cause.** A stop cancels the sweep's compaction. Pebble 2.1.7, the newest release, may have picked that compaction already, and panics as it starts it. The window is the instant after another compaction ends.

**Fix.** No compaction is cancelled while Pebble is open. A caller that gives up leaves its compaction to go on, and closing cancels what is left, once Pebble can start nothing more.

**Tests.** `TestARewriteThatIsInterruptedAsItStartsDoesNotPanic` holds the scheduler at that instant, and panics without the fix. It replaces a loop that met the instant by chance. `TestAStoreMayCloseAtAnyMomentOfItsReclaiming` closes under compactions that were left.

**Cost.** None. It relies on Pebble's `Compact` needing an open database only up to its first wait.

**What failed.** The first fix cancelled 5 s late, which only moved the instant. Never cancelling, and waiting, would hang a stop on a full disk.

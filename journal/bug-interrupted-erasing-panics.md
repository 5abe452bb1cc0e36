# A stop could make the embedded store panic

Status: partly fixed

**Found by** the tester of the PostgreSQL fixes, a model, in an ordinary run of the inbox's tests on a busy machine. It was not shown on the real program.

**How it showed.** The process died in Pebble's scheduler, with "unlock of unlocked mutex". A stop that does so loses nothing, but skips its erasing.

**Cause.** A stop cancels the sweep's compaction. Pebble 2.1.7, the newest release, may have picked that compaction already, and panics as it starts it. The window is the instant after another compaction ends.

**Fix.** A compaction is cancelled only 5 s after its caller has given up. It has usually ended by then, and the loop around it stops between two steps.

**Test.** `TestARewriteThatIsInterruptedAsItStartsDoesNotPanic`, which panicked in four runs of four without the fix. A first guess, that the compaction ahead has to fail, was wrong.

**Cost.** A stop waits for the step that is under way, for up to 5 s.

**Left.** A step that is still waiting after 5 s is cancelled as before, and could meet that instant. Never cancelling would hang a stop on a full disk. No test shows it, since each try takes 5 s.

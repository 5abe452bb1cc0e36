# `Queue` confirms a letter of which it keeps no copy

Status: fixed

**Found by** the tester of the library, a model.

**How it showed.** `Cancel` failed on a full disk, or the conversation's file was moved without its hidden files. The same keyed letter was then queued again with success, and `Flush` failed with `ErrUnreadable`.

**Cause.** `Queue` found the letter's ID in the outbox, and removed its own good copy without a look at the old one.

**Fix.** It reads the old copy to its end, and puts the new one in its place if that fails. The record keeps its parts, so what has arrived is not shown twice.

**Test.** `TestALetterThatIsQueuedAgainMendsItsCopy`.

**Cost.** To queue a letter that is still in the outbox also reads its copy.

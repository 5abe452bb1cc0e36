# A `send` that is repeated while it still runs delivers twice untold

Status: fixed as far as it was untold. [The double itself](send-repeats.md) is open.

**Found by** the tester of the source's commands, a model, by reading.

**How it showed.** A `send` that hangs or is suspended was run again, and both delivered.

**Cause.** Only the records of dead commands were compared.

**Fix.** The second run still counts as new, since two equal messages may be meant, but it says that the text may arrive twice.

**Test.** `TestASendIsToldThatTheSameIsStillRunning`.

**Cost.** None.

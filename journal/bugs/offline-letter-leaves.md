# A letter that was written offline leaves for a dropped key

Status: fixed

**Found by** the tester of the fixes to sending, a model.

**How it showed.** An app lost its line and flushed a letter. The source dropped alice's key, `Flush` failed, and the app cancelled the letter. When the line came back the letter left, and her key opened it. It also left after `Forget`.

**Cause.** The keys were checked only as the stream wrote to its circuit. A closed circuit still delivers what it holds, and the link to the entry repeats its own copy.

**Fix.** When a wait for receipts fails, for whatever reason, the call aborts each circuit that still holds something that it wrote. That also overwrites the circuit's data cells in the link. Aborting alone passed the tester's script, but the link's copy still arrived in the test. [Some buffers remain](buffered-letter-leaves.md).

**Test.** `TestALetterThatWasWrittenOfflineDoesNotLeaveForADroppedKey`.

**Cost.** After a failure, the next call may have to build a circuit, and send bytes that the old one would have delivered.

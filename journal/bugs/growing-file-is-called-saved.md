# A file that grows while it is sent is called saved

Status: fixed

**Found by** the tester of the source's commands, a model.

**How it showed.** A recording grew from 20 MB to 40 MB early in a sealed `send`, which said "Saved" and exited with 0. The reporter had the first half.

**Cause.** A file was checked only as it was read. A sealed `send` reads it once, into its envelope. An unsealed one had the same gap from its last read to the receipt, which lasts for as long as the inbox is down. A sealed `send` also saved as empty a file that holds more than its size, as those in `/proc` do.

**Fix.** The original is checked before it is sealed, at each read of its envelope, and once more before its receipt is told.

**Test.** `TestAFileThatGrowsBeforeItsReceiptIsNotCalledSaved` and `TestAFileThatHoldsMoreThanItsSizeIsRefused`.

**Cost.** A few system calls for each chunk. If a file changes after its last byte has left, the inbox has its earlier form too.

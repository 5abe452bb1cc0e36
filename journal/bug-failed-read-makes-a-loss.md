# One failed read made a false loss

Status: fixed

**Found by** the tester of the clients' record, a model.

**How it showed.** One read of a lone inbox's `PIECES` failed with EIO. The service tried again, got the whole file and deleted it. The source was told that the file was lost, and sent it again under another `id`.

**Cause.** A read that the disk refused counted like one that returned wrong bytes, and a lone store never took that back.

**Fix.** Only wrong or missing bytes tell the source at once. A refused read marks the entry, and the mark goes when the body is next read whole. Deleting a marked body first reads it again.
At first that stopped at 64 MiB, so a larger file was still called lost.

**Test.** `TestOnlyAReadThatGoesOnFailingMakesALoss` and `TestOneFailedReadOfALargeFileMakesNoLoss`.

**Cost.** The source of a body on a bad sector is told only once that is deleted. The shard's receipts wait while a marked file is read for its deletion.

# One failed read made a false loss

Status: fixed

**Found by** the tester of the clients' record, a model.

**How it showed.** One read of a lone inbox's `PIECES` failed with EIO. The service tried again, got the whole file and deleted it. The source was told that the file was lost, and sent it again under another `id`.

**Cause.** A read that the disk refused counted like one that returned wrong bytes, and a lone store never took that back.

**Fix.** Only wrong or missing bytes tell the source at once. A refused read marks the entry, and the mark goes when the body is next read whole. Deleting a marked body first reads it again.
At first that stopped at 64 MiB, so a larger file was still called lost.

**Test.** `TestOnlyAReadThatGoesOnFailingMakesALoss` and `TestOneFailedReadOfALargeFileMakesNoLoss`.

**Cost.** The source of a body on a bad sector is told only once that is deleted. The shard's receipts wait while a marked file is read for its deletion.

## The same in a table

A review found that this held only for `PIECES`. A refused read of a table counted as wrong bytes. One EIO made a false loss, left a deleted piece's content for good, or stopped compaction until a restart.

| Option | Outcome |
| --- | --- |
| Only read again | It hides one EIO from every caller, but not a fault that lasts 20 ms. |
| Only mark the error | Some forty places judge damage, and a replica gives up its lead at the first. |
| Both, which was chosen | Every read of a store's files has three tries, 5 ms apart. What still fails has `kv.ErrReadFailed`, also between machines, and only `kv.IsLasting` decides anything for good. |

A deletion goes on without its piece's pointer, since a bad sector must not stop the retention. Reclaiming then searches for owners without a pointer. It also does so once in each process, which needs no new row and mends what earlier releases left.
A jam of level 0 ends when the read that made it succeeds.

**Test.** `TestARefusedReadAnywhereLosesAndKeepsNothing` fails each of about 90 reads in turn, once and three times.

**Cost.** A read of a bad sector takes three of the disk's timeouts. A process's first reclaiming reads one row for each 64 KiB of bodies. A replica whose read fails three times still counts as damaged.

# A filling disk ended the inbox, and a failing one hung it

Status: fixed

**Found by** the testers of the service's side and of the stores, and by a black-box check, with the scripts service/16, stores/07 and outside/01.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A panic when another program filled the disk. | Space was checked and never held, and Pebble cannot take back a write to a log or a manifest. | Such a write waits and goes on. The store holds 16 MB in four empty files, and lets one go every 250 ms meanwhile. | `TestADiskThatFillsDuringAWriteEndsNothing` |
| A hang when tables could not be written. | Pebble repeats a flush for ever, and holds commits once its memtables are full. | A failed write or sync of a table ends the process, unless the disk is full. While a flush fails, commits are refused. | `TestAFailedTableEndsTheProcess`, `TestCommitsAreRefusedWhileNoTableFits` |
| "Full" after 16 MB of 180. | Each log had 36 MB allocated ahead. | Nothing is allocated ahead, and a store that is short of disk reclaims even if nothing was deleted. | `TestLogsTakeOnlyTheSpaceThatTheyUse` |

**Cost.** 16 MB of disk, which a backup does not hold. What logs lose in speed without allocating ahead was not measured.

**A case that the fix missed.** If the other program took all four parts too, calls and a stop waited until there was space. Pebble cannot give up the write, so after three seconds its callers now leave it, and it goes on by itself.
Transactions fail as unavailable until it has ended, since they could see what is not yet durable. A stop ends with an error, and a replica halts as for any full disk. `TestAFullDiskHoldsNoCallAndNoStop` holds the lone store to that.
It costs a goroutine for each commit, and a copy of each piece.

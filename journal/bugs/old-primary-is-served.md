# A PostgreSQL primary on an old disk is served if nothing that runs knows better

Status: fixed

It went [with PostgreSQL](../postgres-goes.md). `inbox import` asks every standby and every folder on the roll once (`TestImportAsksTheFolderOfEveryProcessOnTheRoll`), and the imported store is held. The rest describes the sixth release.

**Found by** the review of what the project had admitted.

**How it showed.** A primary came back on older files. Every standby with the later commits had been named as gone, been put back too, or overwritten its log. An inbox process whose folder had not noted those commits then served the store without them, until one that had reached it.

**Cause.** [Only standbys and folders](../standbys-compared.md) can show that a disk is old. Nothing waited for the folders, and a killed process had not noted its last five seconds.

**Fix.** A process syncs each commit's stamp to its folder before the receipt. The database keeps a roll of its processes, and a new run of the primary waits until each has held it against its folder.
That wait is left out if every standby has run without a break since the disk's last verdict, since none can then have gone back. So one restart still needs no operator.
The roll goes by the processes' addresses, since an ID in the folder would be copied with it. It forgets one that has been away for two or three days, or a retired process would stop the inbox at the next power cut.

**What stays, and why.** An old disk is served if only a process that it does not list has noted the later commits, or if the folders have gone back too. The servers and every process that is heard then have exactly what they would have if nothing had been saved since, and in that case they must serve.
With `standby=none`, and from 20 s after a promotion, the refusal comes only once a process that knows better connects. The sources are told in each case.

**The argument, checked** by a model that did not write it. It holds where every folder that is heard has gone back, or never knew. It found two cases that were only choices, and both are now narrower.

**Without a standby.** With `standby=none`, older files counted as a restore, though the later disk might only have been left unmounted. Commits are now stamped and noted there too, and a folder that knows better stops every process until `accept-restore` (`TestAnOldDiskWithoutAStandbyIsRefusedUntilItIsAccepted`).
There is no roll, or each restart of the server would need the operator while any process was down.

**After a promotion.** A wrongly promoted standby served whichever process came first. A promotion now waits for the roll, for up to 20 s by the server's clock (`TestAWronglyPromotedStandbyWaitsForTheProcessThatKnowsBetter`, `TestAPromotionGivesUpOnAProcessThatIsDown`).
A wait without end would break the promise that receipts resume within a minute, since a process may have died with the primary.

**Tests.** `TestServersThatAllGoBackWaitForTheProcessThatKnowsBetter`, `TestACrashTakesNoConfirmedCommitFromTheFolder` and `TestAStoppedProcessIsAwaitedOnlyIfTheStandbysCannotTell`. `TestKnownBugOldPrimaryIsServed` shows what stays.

**Cost.** Commits wait for a sync of the inbox's own disk, which those that end together share. If the primary and a standby restart while a process is down, nothing is served until that returns or the operator names it.
A promotion takes 20 s longer while a process is down. With `standby=none`, commits now wait for that sync too, and going back to a server's older files needs `accept-restore`. Loading a dump does not.

# A PostgreSQL primary on an old disk is served if nothing that runs knows better

Status: partly fixed

**Found by** the review of what the project had admitted.

**How it showed.** A primary came back on older files. Every standby with the later commits had been named as gone, been put back too, or overwritten its log. An inbox process whose folder had not noted those commits then served the store without them, until one that had reached it.

**Cause.** [Only standbys and folders](standbys-compared.md) can show that a disk is old. Nothing waited for the folders, and a killed process had not noted its last five seconds.

**Fix.** A process syncs each commit's stamp to its folder before the receipt. The database keeps a roll of its processes, and a new run of the primary waits until each has held it against its folder.
That wait is left out if every standby has run without a break since the disk's last verdict, since none can then have gone back. So one restart still needs no operator. It is also left out after a promotion, whose steps compare the standbys, and whose dead machine may have had a process too.
The roll goes by the processes' addresses, since an ID in the folder would be copied with it. It forgets one that has been away for two or three days, or a retired process would stop the inbox at the next power cut.

**What stays, and why.** An old disk is served if only a process that it does not list has noted the later commits, or if the folders have gone back too. The servers and every process that is heard then have exactly what they would have if nothing had been saved since, and in that case they must serve.
Promoting the wrong standby is refused only once a process that knows better runs. With `standby=none`, older files count as a restore, as they do for a lone store. The sources are told in each case.

**The argument, checked** by a model that did not write it. It holds where every folder that is heard has gone back, or never knew. Two cases are choices. With `standby=none` a folder could still show that the disk is old, and the operator could give `accept-restore`.
And a promotion could wait for the roll, as a restart does. Each costs the operator a step, and neither has been tried.

**Tests.** `TestServersThatAllGoBackWaitForTheProcessThatKnowsBetter`, `TestACrashTakesNoConfirmedCommitFromTheFolder` and `TestAStoppedProcessIsAwaitedOnlyIfTheStandbysCannotTell`. `TestKnownBugOldPrimaryIsServed` shows what stays.

**Cost.** Commits wait for a sync of the inbox's own disk, which those that end together share. If the primary and a standby restart while a process is down, nothing is served until that returns or the operator names it.

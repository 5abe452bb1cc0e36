# A PostgreSQL primary on an old disk is served if nothing that runs knows better

Status: open

**Found by** the review of what the project had admitted.

**How it shows.** A primary comes back on older files. Every standby with the later commits has been named as gone, been put back too, or overwritten its log. An inbox process whose folder has not noted those commits then serves the store without them, until one that has reaches it.
With `standby=none`, nothing is checked.

**Cause.** [Only standbys and folders](standbys-compared.md) can show that a disk is old.

**Why it stays.** The database could list the folders, and each start could wait for all of them. But the old disk does not list a folder that first ran after it was copied, so that is no whole fix. It would also stop every failover in which an inbox machine is down. It was not built.

**Test.** `TestKnownBugOldPrimaryIsServed`.

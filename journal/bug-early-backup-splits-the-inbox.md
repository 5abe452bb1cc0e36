# A backup from before growing makes lone inboxes

Status: partly fixed

**Found by** the tester of backups, moves and upgrades, a model. Two machines of a grown inbox lost their folders, and restored the backup from before growing. Each ran as a lone inbox under the one key.

**Cause.** A lost folder gets the backup's settings, and those name no peers.

**Fixed so far.** `restore` refuses such settings on a machine with any sign of peers. Elsewhere it says that they are a lone inbox's. `grow` and the manual ask for a new backup, and the manual has a lost folder copied from another machine first.
A grown peer that misses another connects to its port for sources, checks the inbox's key, and sends 32 bytes that are derived from the store's key in place of a hello. A lone inbox whose settings came from a backup then stops, and does not start again.
Any other ignores that, or a retired machine could stop an inbox that has gone back to one. Refusing every restore away from the inbox's address would have stopped sound ones behind NAT.

**What is left.** An empty machine with that backup has just what it would have if the inbox had never grown, and then it must serve. So it does until a peer reaches it, which none does if the key has been rotated since the backup, or if the earlier release grew the inbox.
Nor does any if the inbox now has more than three machines, as the tester of this fix, a model, found on five. `watchGrowth` tells only with three peers, and looks only at the first shard. Going by the mesh's `Trouble` in its place is untried.

**Test.** `TestARestoreDoesNotMakeAPeerALoneInbox`, `TestAPeerStopsTheLoneInboxThatAnEarlyBackupMakes`. `TestKnownBugEarlyBackupSplitsTheInbox` and `TestKnownBugNoneOfFivePeersStopsALoneInbox` show what is left.

**Cost.** A grown peer tries one connection a second to each peer that it misses.

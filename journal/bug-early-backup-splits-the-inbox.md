# A backup from before growing makes lone inboxes

Status: partly fixed

**Found by** the tester of backups, moves and upgrades, a model. Two machines of a grown inbox lost their folders, and restored the backup from before growing. Each ran as a lone inbox under the one key.

**Cause.** A lost folder gets the backup's settings, and those name no peers.

**Fixed so far.** `restore` refuses such settings on a machine with any sign of peers. Elsewhere it says that they are a lone inbox's. `grow` and the manual ask for a new backup, and the manual has a lost folder copied from another machine first.

**What is left.** An empty machine with that backup has just what it would have if the inbox had never grown, and then it must serve. It does not know the other machines, and they are stopped during a restore.

**Test.** `TestARestoreDoesNotMakeAPeerALoneInbox`. `TestKnownBugEarlyBackupSplitsTheInbox` shows what is left.

**Cost.** None.

# A backup from before growing makes lone inboxes

Status: partly fixed

**Narrowed** by [holds](../holds.md). In a folder without settings, `restore` needs `--alone` or `--peers`, so a backup never decides the peers (`TestABackupNeverDecidesThePeers`). The peers' notice stays, against a stale script. 
A machine also notes in its user's settings that its folder has peers, so it refuses `--alone` with a lone inbox's backup even after that whole folder is lost (`TestAMachineThatHasLostItsFolderRemembersThatItHadPeers`). If such a machine has served alone and then rejoins the replicas, [its count of syncs](../whose-store.md) holds them.

**The inbox's address decides.** We had argued that a call to that address adds nothing, since a peer already tells whoever has a peer's place. That overlooked an address which is no peer's place, and which the operator moves to the new machine.
So the peers now tell whoever answers at the address too. A store that has ever been held does so only from a machine that has given a receipt since that hold, or [a rehearsal](trial-stops-the-real-inbox.md) could stop the real inbox.
At first that had to be since the machine's start. But the likeliest story has all peers down, the address moved, and the peers then back with no source left to serve. So each machine notes the hold in its user's settings, and rewrites the note each second so that it dates no message (`TestPeersThatWereOnceRestoredStopALoneInboxBeforeTheirNextReceipt`).
Peers that have served nobody since their restore have just what a rehearsal has, and must keep quiet in that history.
And `resume` is refused on a lone inbox whose settings came from a backup, while another machine answers at the address with the inbox's key or a later one. The inbox knows its own call by a random first record, so the other may be of any release. That also keeps a spare from being resumed beside its inbox.

**Found by** the tester of backups, moves and upgrades, a model. Two machines of a grown inbox lost their folders, and restored the backup from before growing. Each ran as a lone inbox under the one key.

**Cause.** A lost folder gets the backup's settings, and those name no peers.

**Fixed so far.** `restore` refuses such settings on a machine with any sign of peers. Elsewhere it says that they are a lone inbox's. `grow` and the manual ask for a new backup, and the manual has a lost folder copied from another machine first.
A peer that has no link to another connects to its port for sources, checks that it has the inbox's key or an earlier one, and sends 32 bytes that are derived from the store's key in place of a hello. A lone inbox whose settings came from a backup then stops, and does not start again.
At its first start it keeps sources waiting for 3 s, so that a peer which runs is heard before any receipt. At first only a grown inbox of three told, and only under the same key, as the tester of that fix, a model, found on five machines.
Any other ignores that, or a retired machine could stop an inbox that has gone back to one. Refusing every restore away from the inbox's address would have stopped sound ones behind NAT.

**What is left.** An empty machine with that backup has just what it would have if the inbox had never grown. If no packet passes between it and a peer, it also hears the same. In that history it must serve on its operator's word, which it has had twice, as `--alone` and as `--went-back`. A further question would get the same answer in both histories.
A new key at `grow` would keep away only the sources that have met the grown inbox, since a new source must accept the key in its address.

**The argument, checked** by a model that did not write it. It holds for the machine: a source's later marks look just like those after any restore. Only the operator knows better.

**Tried, and not kept.** `restore` refused to take a lone inbox's settings from a backup, as it would until told that the inbox never grew. Both of the testers' scripts that restore a lone inbox's lost folder by the manual then failed, on the real programs.
So it would stop every such recovery script on the day that it is needed. A script that had gained the option would still have it after the inbox had grown.

**The argument, checked** by a model that did not write it. That shows a high cost, but not that no fix is possible. The refusal would still stop an operator who restores by hand. So `restore` now asks at a terminal whether the inbox has grown, before it takes a backup's settings, and the manual's command no longer has `--yes`. A script is not asked.

**Not built: joining in place of stopping.** The tester's script expects the two machines to become peers again, and so fails at their refusal. They would need the list of peers and `peers.key` over the port for sources.
All that either side can show there is in the early backup. So whoever had that file could make a restored lone inbox join false peers, or be given the key that `grow` makes to shut earlier holders out.

**Test.** `TestARestoreByHandAsksBeforeItTakesTheBackupsSettings`, `TestARestoreDoesNotMakeAPeerALoneInbox`, `TestAPeerStopsTheLoneInboxThatAnEarlyBackupMakes`, `TestOneOfFivePeersWithALaterKeyStopsALoneInbox`, `TestALoneInboxFromABackupListensForPeersBeforeItsFirstSource`. `TestAnEarlyBackupDoesNotResumeWhileAnotherMachineHasTheAddress` and `TestPeersStopALoneInboxToWhichTheAddressHasMoved` cover the address. `TestKnownBugEarlyBackupSplitsTheInbox` shows what is left.

**Cost.** A peer tries one connection a second to each peer that it misses. A lone inbox whose whole folder was restored answers its first sources 3 s later, and its `resume` takes up to 5 s more.
If the address is no peer's place, one machine makes a connection to it each second. So does each other machine that has given a receipt since its start or the last hold.

**Read again** by a model that wrote none of this. Both pairs hold. A cut-off machine hears what a lone inbox would, and peers that have served nobody since their restore have the files, the settings and the commands of a rehearsal.

**What a user can still meet.** On a new machine, a backup from before `inbox grow` that is restored with `--alone` and resumed serves as a second inbox if no peer answers at the inbox's address as it resumes, and until a peer reaches it there or at a peer's place. Peers whose store has ever been held call the address only if one has given a receipt since. Make a new backup after growing.

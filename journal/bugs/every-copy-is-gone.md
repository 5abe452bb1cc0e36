# A store that has gone back with all that knew better serves

Status: open

This is what [holds](../holds.md) leave of [restore-undoes-deletions](restore-undoes-deletions.md), [replies-vanish](replies-vanish.md) and [old-folder-revives-a-token](old-folder-revives-a-token.md).

**The two histories.** In one, the power fails just after a snapshot of the whole machine, and the inbox must come back by itself.
In the other, a reply is posted, a tip is deleted and a token is revoked after that snapshot, and then the machine goes back to it. The inbox should be held.
Every byte on the machine is the same in both, the anchors are the same files, and memory is empty. With replicas, the same holds if all machines go back.

**An earlier release's store has no anchor,** and we had said that an old copy of one looks just like an upgrade. That was wrong. `tar`, `cp -a` and `rsync -a` keep each file's last write and give it a later birth, which no original has.
On Linux such a store is now held as a copy (`TestAnUpgradeHoldsOnlyACopyOfAnEarlierReleasesStore`). With each of the six releases' programs, `tar` and `cp -a` are held, and an upgrade in place is not.
A copy without its times, as by `cp -r`, is held if every table was born at least two seconds after the time that Pebble's manifest gives for it (`TestAnEarlierReleasesCopyWithoutItsTimesIsHeld`).
We had refused that, since it also holds a trial upgrade on a plain copy, and an original on a file server whose clock is ahead. That costs one `resume --latest`, and a hold is now chosen over a possible wrong answer. The first start reads the manifest twice.
A store with no table, or only new ones, has no such date. But a copy's files are written one after another, and an original's log is still written after a younger file. So a store without any such pair, and [without an empty log](killed-store-is-held-as-a-copy.md), is held too (`TestAnEarlierReleasesCopyIsHeldThoughNoTableDatesIt`).
Births are as coarse as the kernel's tick, so two files of one tick count as a pair only if they end further apart than a slow copy would take. A tool that copies in parallel and drops the times is still caught only by the tables.

**When they part.** A source that was given a mark after the snapshot, shows that as it connects, and the inbox is then held. So does a service that has read a horizon since, until new messages have passed that place.
A reply whose source was away leaves no trace anywhere.

**After `inbox resume --without`,** two survivors serve on the operator's word that neither has gone back. If one has, without a trace, they serve without the last writes until the dead machine returns. That one then [halts and keeps them](unsure-copy-is-replaced.md).

**Two copies may go, and the third know nothing of them.** The third replica is cut off, and the power of the other two fails. In one history they had confirmed nothing meanwhile, and the shard must come back by itself.
In the other they had, and both return to snapshots that are no older than all that the third has seen. The three then know the same (`TestTwoRebootsLookJustLikeTwoDisksThatWentBackUnseen`, `TestKnownBugEveryCopyIsGoneUnseenByTheThird`).
If one of the two returns empty, the twin history has just that one bad disk. With [any evidence](../remembering-decisions.md) the shard is held.

**Two narrower cases stay by choice,** and are bugs, since [a sync would mend each](third-forgets-what-it-knew.md). A third that has only heard of a write forgets it, if its power fails before its next sync.
And a third whose power fails within 3 s of its last write misses the loss of just that write, if two that went back with their memory have cut their logs meanwhile.
Its disk then has the entry, and no word that it was committed. It has just the same if the leader sent it that entry and then went back alone, and that one fault must need no operator. So only a second sync, before the receipt, would end the case.
A third that only restarts now knows it from its token, and one whose power fails later from a sync after 3 s without a write (`TestAThirdThatRestartsHoldsTwoThatLostJustItsLastWrite`).

That second sync would only narrow the case. A receipt needs two replicas, or one dead machine would stop the shard. So the third can always lose power before the write has reached it, and is then the third that knows nothing.

**The alternative** is to hold every store whose proof in memory is missing. That needs an operator after each power cut.

**Tests.** `TestKnownBugEveryCopyIsGone`, and for the two cases `TestKnownBugEveryCopyIsGoneAsTheThirdLosesPower` and `TestKnownBugEveryCopyIsGoneButARebootedThirds`.

**The two histories, checked** by the tester of the operator's side, a model. It holds for snapshots and disk images, which keep the births too. It did not hold for an earlier release's copied files, and for a copy without its times it is a choice rather than a proof.

**Removed machines.** A tester of moves, a model, removed three machines and then booted all three from snapshots of their whole disks. They knew only each other, and served as a second inbox until a source's mark held them.
`inbox.Connect` no longer calls them. A machine now also calls the peers' port at the inbox's `address` as it starts, unless its map has that very name. If the address leads to a present machine, the three learn of their removal within a round trip, and of the later counts of syncs (`TestRemovedMachinesThatStartFromSnapshotsLearnOfThatAtTheInboxsAddress`).
That left an address which has moved since their snapshots, or names one of them. But such machines must have their old addresses to find each other. So once two machines have been removed, one present machine calls those addresses each second.
And a machine that has rebooted makes no link for 3 s, unless one calls it that has no such doubt. Without either part, `TestRemovedMachinesThatBootFromSnapshotsAreToldBeforeTheyServe` sees a write confirmed.
It costs 3 s after a power cut of all machines, and up to a second after the first machine's own reboot. At first the calls never ended, since a snapshot has no age limit. But the address may pass to a stranger, and rarer calls would need a longer wait after each reboot.
So the map dates each removal, and the calls end a week later (`TestARemovedMachineIsCalledOnlyForAWeek`), which makes about 600,000 to an address. One that answers with another key, or without TLS, is left until the caller restarts. A removal that an earlier release made, or whose map it has rewritten, has no date and gets no calls. They [outlast most restores](restore-forgets-removed-machines.md).
If no packet passes between the removed and the present, as after that week, or `peers.key` has been replaced since, all that the removed have and hear is as after a power cut (`TestKnownBugEveryCopyIsGoneFromRemovedMachines`). Machines that come back with their memory do not wait, and can serve for the second until the call. Until then they have just what they had in the second after the snapshot, when they were the inbox and had to serve.

**Two stale maps.** An empty machine took a map that any two others offered, even two that had missed a restore. It now needs two that are among the `peers` of its own settings, at those addresses, and that began a shard together.
A restore begins only with two replicas of each shard, so one of such a pair has been restored (`TestTwoMachinesThatMissedARestoreGiveAnEmptyOneNoMap`). If no such pair is left, it [goes by most of the map's machines](emptied-machine-is-shut-out.md).

**All pairs, checked again** by a model that had seen none of this code. The snapshots and the unseen two hold. The copy without its times does not.
Pebble's manifest has the second in which each table was made. In a store of 81d37841 that equalled the table's birth, and in a copy by `cp -r` it was 7 s earlier. On a local disk both times come from one clock at one instant.
So a program can tell such a copy once the store has a table, as it now does.

**A flood of false marks** could put a hold off, since a shard checked only 20 unknown marks a second. The newest unknown mark of each hello is now checked outside that limit (`TestAFloodOfFalseMarksPutsOffNoHold`).
A guess then costs a stranger a connection. At 10,000 a second, a false hold takes about 20 months where it took 900 years.

**Replies that nothing names.** Take two histories from one backup, in one of which a reply is posted to a source that is away. Then the machines are lost. The backup and the source are the same in both, so no program can name that reply (`TestKnownBugEveryCopyIsGone`). Every source is told the dates between which the inbox went back, and the service gets its unacknowledged messages again.
If only the store is lost, a list of replies elsewhere on the machine could name them. That stays unbuilt by choice: it would show who was answered and when, outside all that erasing covers, and would cost each reply a sync.

**The evidence has a limit.** After a return that nothing has noticed, a lost mark equals its successor once in 2^24, and that loss goes untold. No test shows that.

**Read again** by a model that wrote none of this. A second sync would only narrow the third replica's case, but it would tell those two histories apart, so that case is a choice. Removed machines with their memory look as they did only while no clock of theirs has jumped. Both rightly stay among the wrong answers.

**What a user can still meet.** If all of an inbox's machines, or three that were removed from it and get no call from the present ones, go back to snapshots, it serves as it was then, with its old tokens, deletions and replies, until a source or service that knows better connects. So does a shard of which two replicas go back, if the third has seen nothing later, or in the two cases above. Restore with `inbox restore`.

# Healing goes by a copy's state and size

**Problem.** The planner knew two things of a machine: whether it answered, and whether its disk was over 80% full. Testers, who were models, found what falls between those.
One death [filled every disk](bugs/healing-fills-every-disk.md), a [dead disk](bugs/dead-disk-is-never-healed.md) was never healed, a sound copy was [given up for one that could not start](bugs/sound-copy-given-up.md), and a [full disk](bugs/full-disk-never-recovers.md) stayed full.

**The rule.** A seat that makes no progress for `heal_after` moves, and only to a machine where its copy fits and can start.

## What counts as progress

A replica makes progress while it is current, takes a snapshot, or works off the entries that it lacked when it began to catch up. Without that last bound, a machine on a slow line applies entries for ever and never counts again.
Time without progress is a debt, which shrinks only as fast as it grew. So a process that keeps crashing loses its seats if it is down for more than half of the time.

| Who keeps the time | Why not, or why |
| --- | --- |
| The planner | Its machine changes with the first shard's leader, and `status` on another machine would not know the time. |
| The replica itself | A disk that hangs stops its goroutine, and a crash loses the count. It counts only a state that does not answer, which no peer sees. |
| **Every replica, for all three seats** | Chosen. The leader's count decides, and a new leader has been counting already. |

A `foreign` replica, or one with commits that its peers lack, keeps its seat, since it may have the only copy. Only its own machine may know that, so a machine that misses surveys counts only for as long as it has missed them all.

## Where a copy may go

- **It fits.** Each machine reports its replicas' sizes together with its disk's, so the planner can count what is still owed to copies that have begun. Read apart, a copy that had just ended would count nowhere for a second.
- **The disk works.** The machine writes and syncs a small file just before a move. A probe every few seconds would cost an idle inbox syncs for nothing, and be older when it matters.
- **The shard's folder is free,** and the machine has links to both replicas that stay. At first `status` said "moves none" in the moment before a new machine had those links. Such a move now counts as waiting, and a machine stays `joining` for up to 5 s until it has its links.
- **It has not just failed.** A machine that has lost a seat while it was reachable gets no copy for balance for twice `heal_after`, and then for twice as long each time, up to a day. That bounds the harm of causes that nothing above shows.

## Healing without the first shard

The first machine of those that are in touch stands in while the first shard has no leader. It needs no wish in the map, since each shard refuses a move that is unsafe. But rosters travel only with a changed map, and only the first shard can agree on one.

| Option | Result |
| --- | --- |
| The stand-in makes a second map itself. | Both sides of a partition could make one, name the store differently, and refuse each other for good. Not built. |
| An inbox with a spare machine changes its map as it begins. | Built, and removed. Machines that a partial restore had left out then refused the restored ones, and so never heard that they must stop. `TestASecondRestoreOfOneBackupServesOnlyOnceItHasReachedEveryShard` showed it. |
| **The first shard keeps a spare map, which the machines only remember.** | Chosen. It costs each machine one read every 10 s until the first change. |

A stand-in that has restarted since the first shard stopped lacks the spare map, and heals nothing if the map has never changed.

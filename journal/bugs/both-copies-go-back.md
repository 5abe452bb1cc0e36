# A shard goes on after both copies of a write have gone

Status: fixed

**Closed** since [replicas remember what was decided](../remembering-decisions.md), and hold the shard (`TestAShardIsHeldIfBothCopiesOfAWriteGoBack`). What no program can tell is in [every-copy-is-gone](every-copy-is-gone.md). The rest of this file describes the bug as it was.

**Found by** the checker of the rule of [hearing](../slow-third.md), a model, in the simulation.

**How it shows.** Two replicas have synced a write, and the third lags. One of the two then returns to a snapshot with its memory, and the other starts on an old or empty disk. The write is gone with both its copies.
The shard should be held, but goes on until a source's mark holds it. That takes two bad disks at once, and the guard is built for one.

| The third replica, 32 histories each | Before hearing | With it |
| --- | --- | --- |
| Is well | None goes on | None |
| Syncs in 30 ms | None | 8 wait, and go on once the third has paused for 7 s |
| Syncs in 300 ms | 16 go on | 8 go on, and 8 as above |
| Has 100 ms of delay | 16 go on | None |

**Cause,** from reading. The third keeps what it has heard of only in memory, and drops that as it goes out. It then comes in by its peers' ends, which have both gone back.

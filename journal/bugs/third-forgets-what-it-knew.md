# A third replica's knowledge of lost writes went unused

Status: fixed

**Found by** the models that wrote and checked [the replicas' memory of decisions](../remembering-decisions.md).

**How it showed.** Two replicas of a shard went back, and the shard served on without confirmed writes and without a hold, although the third had known of them.

- The third had only heard of the write, and then rebooted.
- The two went back with their memory, paired up while the third was away, and had passed the lost entries' places and cut their logs by its return. The third was then overwritten.

**Cause.** What was heard of was only in the token, which a reboot takes. And the third's entry was compared only with logs, which a busy shard cuts every few seconds.

**Fix.** Each record of the log carries the last decision, in notes that an earlier release skips. If no entry comes to carry a decision that the log lacks, the replica syncs it within a quarter of a second.
Each replica of a pair also notes its log's end as the pair began, and reports that to the third until that can come in. The third keeps the last decision in which it took part.
A pair begins after that, and with one bad disk one of the two then has every decided entry. So if both began short of it, the store is held.

| Option | Result |
| --- | --- |
| Sync what was heard of before answering | It would be exact, but each commit would wait for the slowest disk, and a machine with a slow one would have to be left out again. [That stopped 46 to 93% of the shards at the next death](../slow-third.md). Not built. |
| Keep the digests of cut entries for the third | A snapshot can be any number of entries old, so there is no bound. Not built. |
| Begin a new term with each pair | Terms show a loss only until the pair has passed its place. Not built. |
| Hold if both processes find by their passes that they have gone back | It misses a snapshot that is younger than a report, and a third that has rebooted. Not built. |
| Keep the pair's beginning only in memory | Built first. A restart of either then hid the loss. |
| Sync every decision within a second | Built and undone. It mended the second case below, but each lone write then cost every replica two syncs, and `TestACommitCostsEachReplicaOneSyncAndAReadNone` failed. |
| Keep that the third took part in its token, and sync it after 3 s without a write | Chosen later. Only a write that has no successor for so long costs a second sync. |

**What is left** is among [the known issues](every-copy-is-gone.md). The third's power may fail between hearing and syncing.
And one whose power fails within 3 s of its last write misses the loss of just that write, if the two have cut their logs.

**Cost.** A record of the log has about 130 more bytes, and a report 24. Each of a pair syncs once more as the third returns. A replica that hears of entries and gets none syncs up to four times a second.

**Tests.** `TestAShardIsHeldIfBothCopiesOfAWriteGoBack` with a third that reboots, and `TestAThirdThatReturnsAfterACutHoldsTwoThatWentBackWithTheirMemory`.

# A power cut under an earlier release was called damage

Status: fixed

**Found by** the tester of the fix for [damage that opened silently](bug-damage-opens-silently.md), a model, on the real programs. That fix brought it.

**How it showed.** An earlier release lost its power in mid-write, and was upgraded before it had run again. The inbox then called the store damaged, and did not start. Under a full load of writes, 5 of 1,473 cuts on ext4 did so.

**Cause.** The file system can lengthen a log before the data is on disk, which leaves zeros in its last write. An earlier release does not record how much it has synced, and all but a file that was cut short counted as damage.

**Fix.** Without a `WITNESS`, the last write of a store that was not closed may have a sector of zeros, if no later record follows. The store opens, and logs an error with the file and the number of bytes.
For a manifest, the oldest log that its readable part needs must still be there, since its removal shows that a later edit was synced. Any other wrong byte is still refused.

**The wrong argument.** This entry said that no fix was possible, since damage can zero acknowledged writes in the same way. That is true, but refusing saved nothing: zeros hold nothing to recover, a backup is older still, and the manual's steps cut off the same bytes.
So the store does what it does for a file that is cut short. It opens and says so, and a source whose receipt is lost is told.

**Tests.** `TestAPowerCutUnderAnEarlierReleaseOpensWholeAndIsTold`, `TestABlankEditOpensOnlyIfNothingWasRemovedOnItsWord` and `TestABlankSectorBeforeTheLastWriteIsRefused`.
`TestDamageToTheLastWriteOfAnEarlierReleaseIsRefused` wanted a log that is all zeros refused. That is what a cut in a log's first write leaves, so the case moved to the first of those tests, which wants the error in the log.

**Cost.** At the one start that upgrades a crashed store, damage that zeroes the end of a log is an error in the log, and no longer a refusal. So is a wrong bit in the last write, if the same chunk holds a sector of zeros by right.

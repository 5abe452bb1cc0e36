# A power cut under an earlier release is called damage

Status: open, no fix is possible

**Found by** the tester of the fix for [damage that opened silently](damage-opens-silently.md), a model, on the real programs. That fix brought it.

**How it shows.** An earlier release loses its power in mid-write, and is upgraded before it has run again. The inbox then calls the store damaged, and does not start. Under a full load of writes, 5 of 1,473 cuts on ext4 did so.

**Cause.** The file system can lengthen a log before the data is on disk, which leaves zeros at its end.

**Why it stays.** An earlier release does not record how much it has synced. So a write that was never acknowledged, and acknowledged ones that damage has zeroed, leave the same bytes.
Opening both would lose saved messages, which is worse than a start that waits for its operator. The error names this cause, and the three steps of the manual lost nothing.

**Tried, and undone.** c953aa3d opened a store whose last write had a sector of zeros, and logged an error, on the argument that zeros hold nothing to recover.
Its tester, a model, zeroed the last block of a log that fde07fa had closed cleanly. That covers the mark of the clean stop too, so the store opened with none of its seven messages, and sources went on writing to it.
The backup that the upgrade's steps ask for held all seven, and a refusal would have led the operator to it.

**Test.** `TestKnownBugPowerCutCalledDamage`.

# An empty `PIECES`, or one garbled sector, stops a lone inbox's start

Status: open

**Found by** the model that made the store [go on past damaged bodies](damage-blocks.md), as what that left.

**How it shows.** The inbox calls its store damaged, and serves nothing until its operator has followed the manual.

**Cause.** In both cases the files lack something that was confirmed. A write begins in the sector in which the last one ended, so a disk that garbles that sector in a power cut takes the end of a confirmed write too.

**Why it stays.** To start would serve with less than was confirmed. An empty `PIECES` has most likely been left out of a copy, and a start would tell every source of a loss, and reuse the slots, so that the file could no longer be put back.

**Fix left to try.** Each write to a log could be padded to the end of its sector. That would not cover the manifest, whose records Pebble does not let us pad.
It has not been built. The system writes whole pages, so each commit would take 4 KiB, and Pebble ends a log by the size of its rows, so the logs would outgrow the space that the store sets aside.

**The argument, checked** by a model that did not write it. It holds for an empty `PIECES`. For the logs it names a cost in space and writes, which the store could set aside. So padding is still a fix left to try.

**A third fault.** We flipped one bit at every 500th byte of a small store's seven tables. The start failed in two of them, and only where the header or the totals could not be read, which every commit needs.
A spare copy of those rows is left to try, and no expected failure shows this case. An inbox that still runs has both in memory, so [its backup](damage-stops-deleting.md) saves them.

**Test.** `TestKnownBugOneFaultStopsTheStart`.

**What a user can still meet.** A lone inbox does not start if its `PIECES` is empty, if damage hits the block with the store's header or totals, or if a power cut garbles a sector that also holds a confirmed write. Restore a backup, or [give up what is damaged](../../docs/database.md#a-damaged-store).

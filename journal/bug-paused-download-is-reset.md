# A download whose reader paused was reset

Status: partly fixed

A tester of the exit's memory, a model, found it. Forty downloads from a destination 60 ms away rested, resumed, and were then not read. Through an exit of 2 GiB, 2 ended with `ErrReset` after a pause of 70 s, and 30 did not finish after one of 110 s. Over plain TCP all finished.
It is older than the budget for sockets: before that, 3 of 40 ended after 60 s at an exit of 128 MiB. No byte was wrong, and no cut download looked whole.

**Cause.** An exit fixes the size of each receive buffer, and lowers it with the grant. A window cannot be taken back, so the kernel drops what no longer fits, and the destination resends that for as long as the client pauses. Linux gives up on a socket that its program has closed after about eight such tries.

**Fix.** Once a download has paused for 2 s and its socket has dropped something, the exit raises the buffer to one and a half times its largest size, within the shared budget. It also narrows the window, so that the new room fills in small steps and the window closes cleanly.

**Test.** `TestAPausedDownloadTakesAllThatItWasOffered`. Through exits of 2 and 4 GiB, all 40 now finish after a pause of 110 s.

**Still open.** An exit whose shared budget is taken has no room to give (`TestKnownBugPausedDownloadIsReset`). With `memory` at 128 or 512 MiB, some of the 40 still did not finish. A low `net.core.rmem_max` may leave no room either, and other systems than Linux do not report the drops. Neither was tried.

**What failed.** Shrinking a buffer only as its earlier window was used up still left 8 of 40 unfinished. A buffer that had not shrunk overflowed too, after losses.

**Cost.** Such a paused download holds more of the shared budget.

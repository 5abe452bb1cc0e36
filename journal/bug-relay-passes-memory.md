# Queues and socket buffers took a relay past its memory

Status: partly fixed

The tester of overload, a model, found it (the scripts overload/10 and overload/05). Uploads on admitted circuits took an entry's cells to four times their share, and unread downloads made an exit's sockets hold more than its whole budget.

**Cause.** The floor of four cells applied to each of a circuit's six queues. Every socket that had been read had a buffer of at least 128 KiB.

**Fix.** Once its cells are spent, an entry or middle holds one cell of bulk each way for a circuit. Dropping all bulk was rejected, since some circuits would then starve. Downloads that lag share a budget for their buffers, and shrink to 12 KiB when it is spent.

**Tests.** `TestUploadsKeepAnEntryWithinItsMemory`, `TestUnreadDownloadsShareABudgetOfSocketBuffers`.

**Still open.** Sockets are bounded beside the budget, and not within it. In overload/05 they held 44 MiB beside a process of 121 MiB with a budget of 128 MiB, where they had held 173 MiB. Taking that from the process would cut what every exit admits.
A destination on loopback costs more, since a buffer must hold a few segments and those are 64 KiB there: 600 unread downloads held 333 MiB. `TestKnownBugRelayPassesMemory` shows the bug with such a destination.

**Cost.** An entry that is out of cells makes clients resend more. On a small exit, a far destination's window is smaller.

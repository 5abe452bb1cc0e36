# Queues and socket buffers took a relay past its memory

Status: partly fixed

The tester of overload, a model, found it (the scripts overload/10 and overload/05). Uploads on admitted circuits took an entry's cells to four times their share, and unread downloads made an exit's sockets hold more than its whole budget.

**Cause.** The floor of four cells applied to each of a circuit's six queues. An exit's TCP buffers were outside its budget, and each was at least 128 KiB.

**Fix.** Once its cells are spent, an entry or middle holds one cell of bulk each way for a circuit. Dropping all bulk was rejected, since some circuits would then starve.
An exit sets a third of its memory aside for sockets. That covers a small buffer each way for every circuit that it can admit, and two shared budgets from which busy connections claim more. A socket connects with the small buffer, since a first window cannot be taken back, and has small segments on loopback too.

**Tests.** `TestUploadsKeepAnEntryWithinItsMemory`, `TestAnExitAndItsSocketsKeepToItsMemory`, `TestAllSocketsOfAFullExitFitTheirMemory`. With 150 unread downloads from loopback, sockets hold 6 MiB, where they held 82. In overload/05 the process has 89 MiB and its sockets 26, of a budget of 128.

**What failed.** A first fix counted a buffer only while its download lagged. Downloads that rested and then resumed together passed that bound, and uploads were not counted at all.
Setting a small send buffer is not enough, since Linux adds to its last segment however full the buffer is. So the writer waits by itself.

**Small budgets.** A tester of this fix, a model, filled an exit of 64 MiB, and its process and sockets took 65 to 68. The program's file keeps 31 MiB or more resident, and a small budget left too little room for that.
An exit now gives its circuits at most what 32 MiB leave (`TestASmallExitLeavesRoomForTheProgram`). The same load takes 60 MiB, with 299 circuits where there were 399. Exits of 96 MiB or more are unchanged.

**The program's file.** With `memory` at 32 MiB an idle relay had 42 to 51 resident, nearly all of it the program's file, which Linux caches and maps in pieces of up to 2 MiB.
Under 64 MiB a relay now has the kernel drop that file and read back single pages. It then has 19 MiB when idle. With 150 busy connections, entries and middles had 25 to 28, and the exit's process 31.
`TestASmallRelayReadsItsProgramPageByPage` checks only that the advice is given. With the call to `shrinkProgram` taken out it fails, saying that the code is not read page by page at 32 MiB. Such a relay waits for its disk the first time that it runs each page of its code.

**Still open.** The kernel keeps the pages that another process has mapped, so a relay that shares the file still passes 32 MiB (`bench/bugs/small-relay.sh`). It also kept them in one of 17 starts of a lone relay, which was not traced.
The start itself takes more for a moment, and a busy exit's sockets come on top of those 31 MiB.
`check`, `status` and the log warn under 64 MiB. Raising the least setting was rejected, since the third release's manual allows 32 MiB and such relays would then not start.
Only unmapping the file's pages failed, also with `MADV_NOHUGEPAGE`: the kernel mapped its large pieces again within seconds. Dropping them failed too until the file had been synced.

**Limits.** Other systems than Linux keep their own first window and send buffer. An entry counts 64 KiB for each TLS tunnel, and sets no limit on that tunnel's kernel buffers. The link's window bounds what an honest client leaves there: 128 busy tunnels left at most 5 MiB when the entry was paused or their line was cut, beside a process of 61 MiB with `memory` at 64. What a hostile one can leave has not been measured.

**Cost.** An entry that is out of cells makes clients resend more. For the same `memory`, an exit admits a third fewer circuits and has a third fewer cells, or two fifths fewer at 128 MiB.
With a destination 50 ms away, transfers of 100 kB to 20 MB took about as long as before. When the shared budget is short, a long answer after a pause can lose segments, which TCP sends again. Before Linux 5.14, a download's window stays under 64 KiB.

**What a user can still meet.** With `memory` under 64 MiB, a busy exit can pass it, as can any relay that shares the program's file with another process or runs outside Linux. Set 64 MiB or more.

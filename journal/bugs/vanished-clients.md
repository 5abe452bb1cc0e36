# Vanished clients left an exit four cells for each circuit

Status: partly fixed

The journal admitted it, and the tester of overload, a model, showed it (the script overload/04). After 120 clients vanished in mid-download, a newcomer got 18 kB/s for eight minutes.

**Cause.** An exit must keep unacknowledged cells for the lease, and large windows had taken them all. Four cells never earned a prompt acknowledgement.

**Fix.** Large windows leave three eighths of the cells to windows of 32. A stream that has spent a small window asks for an acknowledgement. At first that gained too little, since the cell that asked overtook others, so the receiver answers again once it is in order.

**Test.** `TestAnExitOutlastsClientsThatVanishInMidDownload`: after 70 have vanished from an exit of 64 MiB, a megabyte takes 2 s, where it took 44 s.

**It came back.** Once sockets had a third of `memory`, the script's 10 MB took 16 s, and over 20 on a busy machine. Its 120 clients took nearly all the cells while large windows left only a quarter.
Leaving more did not help the script by itself, and neither did larger TCP buffers or more frequent questions. After one short read, each window ended in a short cell. That cell waited 30 ms or more for a write that the window had no room for, and it carried the question.
It now leaves at once (`TestAShortCellWaitsOnlyIfAWriteCanFillIt`), and the script takes 6 s. With the larger share, a megabyte after 120 clients takes 2 s where it took 15 (`TestALatecomerKeepsItsWindowAfterMoreHaveVanished`).

**After 200, it still took 14 s.** The exit's cells were spent, while two thirds of its memory for circuits lay unused. An open circuit comes before a new one, so the cells that silent clients have stranded now take the places of circuits that have not come, up to three quarters of all places. Only windows of up to 32 get that loan, or each later client would strand more.
When the loan is spent and stranded cells pass nine sixteenths of the budget, circuits that begin then leave an eighth of the cells to the earlier ones.

| In the simulator, at 64 MiB | A megabyte before | Now |
| --- | --- | --- |
| A newcomer after 200 have vanished (`TestAnExitMakesUpForTheCellsOfClientsThatHaveVanished`) | 13 s | 1.5 s |
| An earlier circuit, after 350 have come and vanished (`TestClientsThatComeAndVanishSlowNoEarlierCircuit`) | 14 s | 2.2 to 3.2 s |
| A newcomer after those 350 | 15 s | 11 to 14 s |

On real processes with no distance, 220 downloads vanished from an exit with a `memory` of 96 MiB. A newcomer's 500 kB then took 2.0 to 4.3 s before, and 0.9 to 1.3 s now, in one run each. The exit's heap was 30 MiB either way.
The price is that such an exit admits fewer circuits for up to eight minutes.

At first it refused new plain circuits in place of giving them small windows. That kept the earlier circuit at 1.5 s, but an exit of 64 MiB then turned everyone away after 120 had vanished, where it had only been slow. Holding latecomers back from seven sixteenths on made the real newcomer take 9.7 s.

**Still open.** If 500 circuits are open already and 200 of them vanish in mid-download, the exit has no places to lend and nobody to refuse. A megabyte then takes 14 s (`TestKnownBugVanishedClients`), until their eight minutes are over. A newcomer is as slow after 350 have come and vanished. Nothing ends or is lost, and the exit keeps to its memory.

**The script fails on a busy machine.** It missed its 20 s in three runs of three while the load on 32 cores rose to about 100, and took 6 to 8 s at a load of 35. The exit held 10.9 MB of cells either way, which leaves a newcomer its 32, so this is not the fall to four.
10 MB are about 280 such windows, and the script fails once each takes over 70 ms. Whether waits for a core or late acknowledgements made them that slow was not separated.

**Why it stays.** A client that has vanished and one that is in a tunnel for four minutes look alike, and the second is owed every unacknowledged cell, of which the exit has the only copy. So each window that was given stays taken for the lease.
An exit with 64 MiB for its process has cells for about 13 in each of the 680 circuits that it admits. It can give everyone that little from the start, which is slow on every day, or more to those who come first, which is slow after such a day. Another taper only moves the number of clients that it takes.
Two were tried in the simulator. Windows of a 96th of the free cells took 4.3 s for a megabyte after 120 clients, and 9.6 s after 200.
A 160th, with a third of the cells for large windows, took 3.3 s and 4.9 s. That just passes the test, but it slows every busy exit and the case of 120, and fails again with more clients. Neither was kept.
Reporting an overload was rejected: it would shut chat out for eight minutes, and four cells serve chat well. Keeping 32 cells for every circuit from the start would cure it, and leave an exit a third of its circuits on every day.

**Cost.** An exit's large windows share half as much memory. The sizes here are the process's, and a relay's `memory` is half as much again, since it [covers an exit's sockets](relay-passes-memory.md) too.

A client also vanished if its reset was lost: see [lost-reset](lost-reset.md).

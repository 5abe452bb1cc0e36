# Vanished clients left an exit four cells for each circuit

Status: partly fixed

The journal admitted it, and the tester of overload, a model, showed it (the script overload/04). After 120 clients vanished in mid-download, a newcomer got 18 kB/s for eight minutes.

**Cause.** An exit must keep unacknowledged cells for the lease, and large windows had taken them all. Four cells never earned a prompt acknowledgement.

**Fix.** Large windows leave a quarter of the cells to windows of 32. A stream that has spent a small window asks for an acknowledgement. At first that gained too little, since the cell that asked overtook others, so the receiver answers again once it is in order.

**Test.** `TestAnExitOutlastsClientsThatVanishInMidDownload`: after 70 have vanished from an exit of 64 MiB, a megabyte takes 2 s, where it took 44 s.

**Still open.** After 200, it takes 14 s (`TestKnownBugVanishedClients`), until their eight minutes are over. Nothing is lost, and the exit keeps to its memory.

**Why it stays.** A client that has vanished and one that is in a tunnel for four minutes look alike, and the second is owed every unacknowledged cell, of which the exit has the only copy. So each window that was given stays taken for the lease.
An exit with 64 MiB for its process has cells for about 13 in each of the 680 circuits that it admits. It can give everyone that little from the start, which is slow on every day, or more to those who come first, which is slow after such a day. Another taper only moves the number of clients that it takes.
Reporting an overload was rejected: it would shut chat out for eight minutes, and four cells serve chat well.

**Cost.** An exit's large windows share a third less memory. The sizes here are the process's, and a relay's `memory` is half as much again, since it [covers an exit's sockets](bug-relay-passes-memory.md) too.

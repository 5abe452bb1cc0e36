# Vanished clients left an exit four cells for each circuit

Status: partly fixed

The journal admitted it, and the tester of overload, a model, showed it (the script overload/04). After 120 clients vanished in mid-download, a newcomer got 18 kB/s for eight minutes.

**Cause.** An exit must keep unacknowledged cells for the lease, and large windows had taken them all. Four cells never earned a prompt acknowledgement.

**Fix.** Large windows leave a quarter of the cells to windows of 32. A stream that has spent a small window asks for an acknowledgement. At first that gained too little, since the cell that asked overtook others, so the receiver answers again once it is in order.

**Test.** `TestAnExitOutlastsClientsThatVanishInMidDownload`: after 70 have vanished from an exit of 64 MiB, a megabyte takes 2 s, where it took 44 s.

**Still open.** After 200, it takes 14 s (`TestKnownBugVanishedClients`). No cure keeps the lease, since a vanished client looks like one in a tunnel. Reporting an overload was rejected: it would shut chat out for eight minutes, and four cells serve chat well.

**Cost.** An exit's large windows share a third less memory.

# The repeat of a batch that sends a file on took minutes

Status: fixed

**Found by** a model that recorded the core under faults. With replicas 40 ms apart, a file for 1,000 streams was posted in 0.5 s, and its repeat took 88 s. A caller with a time limit never got through.

**Cause.** A repeat checks that the stored file can still be read. It did so for each item, with two confirmed reads and a reading of the whole file.

**Fix.** One confirmed read comes first, and the others only glance. Each file is read once. Only damage is confirmed again.

**Cost.** There is none.

**Test.** `TestARepeatedBroadcastCostsNoRoundTripForEachRecipient`, whose 200 items took 401 round trips before.

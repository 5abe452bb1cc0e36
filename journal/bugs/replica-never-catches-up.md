# A replica on a slow line never catches up

Status: fixed

**Found by** the tester of replicas on slow links, a model.

**How it showed.** A returning machine went back and forth between `copying` and `recovering` at 5 or 10 Mbit/s, at 20 after one pause, and at 100 with 36 shards. Its line stayed full. Catching up from the log moved seven times the data.

**Cause.** A snapshot's whole window was sent again after 2 s without a receipt, though it still waited for the line. The repeats then kept the next receipts away, and after 15 s the copy began anew. Raft likewise repeats its probe, with up to 1 MiB of entries, at each heartbeat.

**Fix.** Nothing is repeated while frames of its kind still wait for the line, and that time does not count against a snapshot. Its receiver gives one up only if the leader has changed or offers entries again.

**Test.** `TestAReplicaOnASlowLineCatchesUpWithFewRepeats`.

**Cost.** A probe can wait a heartbeat longer.

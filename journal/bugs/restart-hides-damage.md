# A restart made a damaged replica current

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A backup met a damaged piece, and `status` called that replica `damaged`. After a restart it said "all current", which is the manual's leave to stop another machine.

**Cause.** The finding was kept only in memory.

**Fix.** The replica notes it in the file `damage` beside its log. After a start it counts as damaged until it has read its whole state without a failure. So damage that has been deleted, or a fault that has passed, needs no refill.

**Cost.** Such a start reads the shard once, up to the first damage.

**Test.** `TestDamageOutlastsARestartUntilItIsGone`.

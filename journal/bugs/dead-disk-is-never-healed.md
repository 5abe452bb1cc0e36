# A machine whose disk had failed kept its seats

Status: fixed

**Found by** a model that tested the replicas on real processes, and by one that read the code.

**How it showed.** One of four machines had a disk that failed every call, or hung, or had damaged logs. After 90 s with a `heal_after` of 5 s, its shards still had two copies. So did those of a machine on a line of 300 kbit/s.

**Cause.** Healing needed a machine to be silent, and answering needs no disk.

**Fix.** [A seat that makes no progress moves.](../healing-by-seat.md) What a stalled replica last said of its peers no longer counts, since a disk that hangs freezes that.

**Cost.** A damaged replica now moves too, which copies its whole shard. So does one that stays seconds behind for `heal_after`. Its machine then gets no copy for balance for twice `heal_after` or more. Shards that the previous release leads heal only by silence.

**Tests.** `TestAHaltedCopyIsMadeAnewElsewhere`, `TestOnlyASeatThatMakesNoProgressStalls` and `TestAReplicaThatMayHaveTheOnlyCopyKeepsItsSeat`.

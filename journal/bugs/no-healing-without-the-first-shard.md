# No shard healed while the first had no leader

Status: fixed

**Found by** a model that read the code.

**How it showed.** Two of six machines died, and both held the first shard. Shards that had lost only one copy stayed at two, beside spare machines.

**Cause.** The planner ran only on the first shard's leader.

**Fix.** [Another machine stands in](../healing-by-seat.md#healing-without-the-first-shard), for healing alone.

**Cost.** An inbox of four or more machines writes one row as it begins. Changes of machines and reporters' tokens still need the first shard.

**Test.** `TestOtherShardsHealWhileTheFirstIsStopped`.

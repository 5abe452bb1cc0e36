# `status` says that all is current while receipts take minutes

Status: fixed

**Found by** [a run on many machines](../one-service.md), and again by a model that tested the inbox at its limits.

**Cause.** The command reported only on the replicas, which were current. Nothing measured how long sources waited.

**Fix.** Each [line](../lines.md) knows that, and each process announces it to the others. `GET replicas` has it as `waits`, also for a lone inbox, and asks no shard for it. `status` names the shards whose sources wait a second or more, and fails from 30 s on.

**Cost.** An announcement has two more numbers. A process of an earlier release reports no waits.

**Test.** `TestTheStatusNamesAShardWhoseCallsWait`.

# With `ip_nonlocal_bind`, every machine took itself for the first peer

Status: fixed

**Found by** a model that tried hosts' settings. That setting is usual beside a floating address. All three machines wrote the first peer's number into their stores, and no shard served.

**Cause.** A machine took the first peer's address at which it could listen, and such a kernel allows any.

**Fix.** When it has a choice, a machine also asks the kernel whether the address is its own.

**Cost.** A machine whose floating address is elsewhere at its first start needs `--peer`.

**Test.** `TestAMachineThatMayListenAnywhereKnowsWhichPeerItIs`.

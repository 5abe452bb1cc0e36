# Status passed replicas that exits may not reach

Status: fixed

**Found by** the tester who tried other systems' reported faults.

**How it showed.** The authorities allowed only the first machine's address. `status` was content on all three, and no source delivered once the first had stopped.

**Cause.** Only an `own_address` in the settings was checked, and a replica's default is known only once it runs.

**Fix.** The machines tell each other where they are reached. `status` on any of them checks all that answer, and `run` logs a warning about its own.

**Test.** `TestStatusChecksEveryPeersAddress`.

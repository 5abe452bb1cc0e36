# A sound copy was given up for one that could never start

Status: fixed

**Found by** a model that read the code.

**How it showed.** A machine returned after healing with damaged former replicas, which it kept. Balancing gave it those shards again, and they had two copies until an operator acted. A machine with a dead disk would have been given seats too.

**Cause.** Any machine that answered and was not full could be given a seat.

**Fix.** A copy [goes only where it can start](../healing-by-seat.md#where-a-copy-may-go). A former replica whose log can be read is also [erased](full-disk-never-recovers.md), even if its state does not open.

**Cost.** A move first waits for two syncs on the new machine, and a round trip or two.

**Tests.** `TestNoCopyGoesToAMachineThatCannotBeginIt`, `TestNoCopyGoesToAMachineWhoseDiskTakesNoFile` and `TestACopyGoesOnlyWhereItCanStart`.

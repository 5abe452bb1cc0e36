# Calls at a machine whose disk hung waited for that disk

Status: fixed

**Found by** the tester of the replicas, a model.

**How it showed.** Another machine led within 3 s, but calls that were under way at the old leader took 10 to 40 s.

**Cause.** A call to another machine ended with that one's lead. A local one waited for its replica to step down, and that was stuck in a sync.

**Fix.** A local call also ends when the router takes another claim, and is repeated at the new leader.

**Tests.** `TestALocalCallEndsOnceAnotherMachineLeads`.

**Cost.** A context for each local call of a replicated inbox.

# A machine whose calls wait in a long queue keeps its shard

Status: fixed

**Found by** the model that ran [replicas on many machines](../replicas-on-machines.md#open). From 140,000 messages a second, over 1% waited for up to 50 s. The weakest machine was found slow only after 15 s, and got its shard back 20 s later.

**Cause.** Peers time a machine's replica, which answers at once, and not the calls that wait for their turn in front of it.

**Fix.** A leader times its own queue. Once every commit for 2 s has had a small call that waited for a second, the leader counts as slow, and gives up as [any slow machine](../slow-machines.md) does.
Only a leader has a queue, so a load that is too much for every machine could send shards round and round. Therefore no replica of a machine with such a queue takes a lead.
One shard that is too busy for any machine still visits all three, with rests that double from 20 s. This has not run on many machines.

**Tests.** `TestALeaderWhoseCallsWaitLongHandsOver`, `TestABacklogMovesALeadOnlyToAMachineWithoutOne`.

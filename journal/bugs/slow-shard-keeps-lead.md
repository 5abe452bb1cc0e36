# A machine whose calls wait in a long queue keeps its shard

Status: open

**Found by** the model that ran [replicas on many machines](../replicas-on-machines.md#open). From 140,000 messages a second, over 1% waited for up to 50 s. The weakest machine was found slow only after 15 s, and got its shard back 20 s later.

**Cause.** Peers time a machine's replica, which answers at once, and not the calls that wait for their turn in front of it.

**What is left to try.** A leader could count its oldest call's wait as its own lateness. But only a leader has a queue, so a shard that is too busy for any machine would then go round and round, and each hand-over ends the calls that wait.
Telling the two apart needs runs on many machines, which we have not repeated. Nothing is lost meanwhile.

**Test.** `TestKnownBugSlowShardKeepsLead`.

# `status` showed limits that were not in force, and succeeded while replicas were held

Status: fixed

**Found by** a model that tested the operator's tools.

**How it showed.** A lone inbox's `status` printed a `retention` as soon as it was written into the settings. For held replicas it exited with 0, although the manual says that it fails if a shard cannot serve.

**Cause.** It read the file, and counted only shards without a leader.

**Fix.** It asks the running process, and says if the file differs. It fails while replicas are held. A lone inbox's `status` still succeeds then, as scripts that wait for it before `resume` expect.

**Cost.** One more call.

**Tests.** `TestADeskWithOnlyTheTokenSeesTheStatusAndItsDeletionsAreLogged` and `TestTheManualsStepsForReplicasLoseNothing`.

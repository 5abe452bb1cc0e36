# With a new `api.token`, the manual's wait before a restart never ended

Status: fixed

**Found by** the tester of the fixes to restores and replicas, a model. After the steps for a stolen disk, every machine refused `status`.

**Cause.** The command sent the new token, and the process knew only the old.

**Fix.** `run` also admits the token that is in the folder now. The old one works until the restart, as before.

**Test.** `TestTheCommandsReachARunningInboxWithANewToken`.

**Cost.** A call to the service's port with any other token than the first reads that file.

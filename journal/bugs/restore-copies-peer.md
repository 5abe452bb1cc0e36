# `restore` gave every machine the same `peer`

Status: fixed

**Found by** the tester of the operator's recipes, a model. Three machines that had lost their folders each restored one backup with its own `--peer`. All ran as the first, and no shard served.

**Cause.** The backup's `inbox.toml` was written unchanged.

**Fix.** `restore` finds out which peer the machine is, or asks for `--peer`, and writes that. It keeps `own_address` only on the machine that made the backup, and says so on the others.

**Test.** `TestARestoreGivesNoMachineAnothersPeerOrAddress`.

**Cost.** A machine behind NAT that has lost its whole folder needs `--peer`, even for its own backup.

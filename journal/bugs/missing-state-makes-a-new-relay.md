# A relay whose state folder was missing started as a new one

Status: fixed

**Found by** the testers of the operator's tools, models, by reading.

**How it showed.** With `state_dir` on a volume that was not mounted, `relay run` made the folder and a new identity, and counted its quota from zero. `relay check` called the same state an error.

**Cause.** `Run` made an identity for a folder that did not exist, which only test networks needed.

**Fix.** Only `relay init` makes one. `run` says that the key is missing and writes nothing. The systemd unit tries again until the volume is there.

**Test.** `TestRunMakesNoNewRelayWhenItsStateFolderIsMissing`.

**Cost.** A relay whose `relay.toml` was written without `init` needs a key before it starts. No manual described that.

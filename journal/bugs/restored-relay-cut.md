# A relay that was restored from its key was cut as a cheat

Status: fixed

**Found by** the tester of the directory, with the script directory/14. A restored exit fell to 40% of its weight, and a young one to a seventh, for 96 epochs.

**Cause.** The consensus lists the lost onion key until the next epoch, so every service probe failed, and the authorities counted that though they held the new descriptor.

**Fix.** When a probe fails and the relay's line has another key, address or side than its newest descriptor, the authority drops that round's outcomes. This lasts at most three epochs, and is granted once in 24.
Only a failure uses it up, so the daily change of key, after which the old one still works, does not. An excused relay is not used as an end in others' probes.

**Test.** `TestARelayWhoseLineIsOutOfDateIsExcusedNowAndThen`.

**Cost.** A cheat that changes its key can escape judgement in three epochs of 24, and earns no points in them. A relay that is restored twice within 24 epochs is still cut.

**Rejected.** Probing with the unlisted key would tell the relay which circuits are probes.

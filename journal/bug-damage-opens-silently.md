# Damage in a log or a manifest opened silently

Status: fixed

**Found by** the testers of the service's side and of public bug reports, with the scripts service/05, service/06 and reports/04. One changed bit dropped all later messages, or every table, and the start then deleted the evidence.

**Cause.** Pebble takes a record that it cannot read for a write that a crash tore. Nothing said how far the files had been synced.

**Fix.** After each sync of a log or a manifest, its length goes into `WITNESS`. Before Pebble opens the folder, each file must read whole up to its length, or the start fails, names it and changes nothing.
A missing log, manifest or marker counts too. A running store checks before it reopens, and stays open if the check fails.
An earlier release keeps no witness. If its newest log has the trailer of a clean stop, that log and the manifest must read to their ends. A witness that is older than the manifest is ignored, since an earlier release has opened the store since.

**Tests.** `TestDamageNeverOpensSilently` and `TestARunningStoreOutlivesADamagedManifest`. Against false alarms: `TestTheWitnessRefusesNoWholeStore`, `TestALogMayEndAnywhereInABlock` and `TestAPowerCutIsNotTakenForDamage`.

**Cost.** One more write of 2 KiB for each commit, without a sync, and the logs are read twice at a start. A store with such damage does not start until its operator acts.

**Limits.** After a power cut the witness may lack the last half minute, and damage there still looks torn. Closing that takes a second sync for each commit. A store that an earlier release left after a kill has no evidence either way.
A count of commits, which was the first proposal, passes when the manifest is damaged and the log is whole.

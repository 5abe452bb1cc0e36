# Damage in a log or a manifest opened silently

Status: fixed

**Found by** the testers of the service's side and of public bug reports, with the scripts service/05, service/06 and reports/04. One changed bit dropped all later messages, or every table, and the start then deleted the evidence.

**Cause.** Pebble takes a record that it cannot read for a write that a crash tore. Nothing said how far the files had been synced.

**Fix.** After each sync of a log or a manifest, its length goes into `WITNESS`, which is synced too. Before Pebble opens the folder, each file must read whole up to its length, or the start fails, names it and changes nothing.
A missing log, manifest or marker counts too. A running store checks before it reopens, and stays open if the check fails.
An earlier release keeps no witness. If its newest log has the trailer of a clean stop, that log and the manifest must read to their ends. After a crash, so must either file if a whole record follows the one that cannot be read. A witness that is older than the manifest is ignored, since an earlier release has opened the store since.

**Tests.** `TestDamageNeverOpensSilently`, `TestDamageAfterAPowerCutIsRefused`, `TestDamageIsRefusedAfterAnEarlierReleaseWasKilled` and `TestARunningStoreOutlivesADamagedManifest`. Against false alarms: `TestTheWitnessRefusesNoWholeStore`, `TestALogMayEndAnywhereInABlock`, `TestATornWriteOfAnEarlierReleaseIsNotRefused` and `TestAPowerCutIsNotTakenForDamage`.

**Cost.** A second sync for each commit, of 2 KiB. On a busy disk, three pairs of runs went from 1.2, 2.8 and 2.7 ms a commit to 1.5, 3.1 and 6.8 ms. The logs are read twice at a start. A store with such damage does not start until its operator acts.

**The last write of an earlier release that crashed.** Damage there still passed for a torn write, and a missing log went unnoticed. But a kill only cuts a file short. So the rest must now be the right start of a record,
with a length that the checksum does not contradict, and a store needs a log (`TestDamageToTheLastWriteOfAnEarlierReleaseIsRefused`, `TestNoStartOfAFileIsTakenForDamage`).
A store's first log has shorter headers, which the search for a later record did not know, so there any damage passed (`TestDamageToTheFirstLogOfAnEarlierReleaseIsRefused`).
The cost is that a write which a power cut garbled just before the upgrade is refused too, until the operator cuts it off.
A file that something else has cut short has the very bytes that a kill leaves. Such a store opens, and says so in the log (`TestAStoreThatMayHaveBeenCutShortSaysSo`).

**What failed.** The first fix did not sync the witness. The tester of the fix cut the power, changed one bit, and got 5 of 7 saved messages. It also opened a killed store of each release silently with one bit changed.
A count of commits, which was the first proposal, passes when the manifest is damaged and the log is whole.

**What real crashes leave.** The tester of that fix killed the three releases under load 390 times, and each store opened whole. Of 1,473 power cuts on ext4, five left a log that was refused. The two that were looked at ended in zeros.
Zeros could as well hide writes that were acknowledged, so that stays. But the error sent the operator to a backup, which loses more. It now names this cause, and the manual's steps lost nothing.

# Restored authorities signed a second history

Status: fixed

**Found by** the tester of the directory, with the scripts directory/06 and 11. Three authorities on old disks signed other documents for epochs that were already out.

**Cause.** A relay's newer header counted only with a quorum of the charter's signatures, which it lacks once a member has been replaced. And "most relays have answered" was counted among
those still reachable, so after a long silence one relay was most.

**Fix.** A header is believed if it bears the authority's own signature, or more than f of the charter's members or of the disk's. The sets are not pooled. "Most" is now more than half of all listed
capacity, and a relay that shows a newer header vouches for nothing, even if its signers are unknown. A network that has really lost most relays needs `--trust-disk`, which no timeout replaces.

**Tests.** `TestAHeaderOfLaterMembersStopsAnOldDisk`, `TestOneRelayDoesNotVouchForADiskUnlessTheOperatorSaysSo`, `TestRelaysThatShowAnUnknownHistoryVouchForNothing`.

**Cost.** After all authorities restart, no epoch is agreed until half of the listed capacity is back, or the operators say that it is gone.

# A second restore dropped the bans and replies of the first one's hold

Status: fixed

**Found by** a model that tested restores under power cuts.

**How it showed.** The operator restored one backup, banned and replied during the hold, and then restored a later backup. The ban lapsed, and `lost-replies.txt` was not written.

**Cause.** A restore read only old stores with at least the backup's count of syncs, and a held store's count says only what it began from.

**Fix.** An old store that is held is always read. To compare the two stores' clocks does not work, since a store's clock leaves out the time for which it was stopped.

**Cost.** A ban that was lifted between the two backups returns with the rest, until the operator lifts it again.

**Tests.** `TestARestoreKeepsTheBansAndListsTheRepliesOfAnEarlierRestoresHold`.

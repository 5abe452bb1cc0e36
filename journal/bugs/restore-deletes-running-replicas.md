# `restore` deleted replicas that had started meanwhile

Status: fixed

**Found by** a model that tested restores under power cuts.

**How it showed.** Machines were started while their slow restores still ran. They were filled and gave receipts, and each restore then removed their files.

**Cause.** A restore locked the store's folder, and an inbox with several shards locked only the shards' own.

**Fix.** A running inbox holds the lock of the store's folder too, so whichever comes second refuses.

**Cost.** One more open file.

**Tests.** `TestNoInboxStartsDuringARestoreNorARestoreBesideAnInbox`.

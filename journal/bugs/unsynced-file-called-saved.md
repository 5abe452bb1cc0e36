# A reply's file whose sync had failed was called saved, and one that was moved was called deleted

Status: fixed

**Found by** the tester of a source under disk faults, a model.

**How it showed.** A disk failed a file's last sync. The next run confirmed the file, which was all zeros once the disk was mounted again. Apart from that, a file whose stick was pulled just after its download was shown as deleted at the inbox.

**Cause.** After a failed sync, Linux keeps the pages and marks them clean. So the digest matched, and the next sync wrote nothing. In the second case, `Save` took a missing path for the inbox's word.

**Fix.** A download that accepts an earlier run's copy first writes its last MiB again. Only `ErrRemoved` means that a file is deleted.

**Tests.** `TestAPartWhoseLastSyncFailedIsWrittenAgain`, `TestADownloadWritesAgainTheEndOfACopyThatMayBeUnsynced` and `TestAFileThatVanishesOnceItIsWholeIsNotCalledDeleted`.

**Cost.** That write.

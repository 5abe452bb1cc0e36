# What a backup had left out still counted as saved

Status: fixed

**Found by** the tester of the operator's recipes, a model.

**How it showed.** A backup named a damaged piece of an unfinished file, and the source that resumed it was told "Saved". And if the disk had refused a read only during the backup, a restore took that file, and its source was not told until somebody opened it.

**Cause.** The backup only named an unfinished file. It marks a whole one as damaged, but tells no source of a failure that may pass, and in the restored store it never does.

**Fix.** An unfinished file that is found damaged begins again. A restore lists each body that its backup lacks, and the first start tells those sources.

**Test.** `TestNothingThatABackupLeftOutCountsAsSavedOnceItIsRestored`.

**Cost.** One failed read during a backup restarts an upload.

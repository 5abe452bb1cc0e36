# An unfinished download can stay in a source's folder for good

Status: open

**Found by** the tester of the source's side, a model.

**How it shows.** A download is interrupted, and leaves a `.part` or an `unopened-…-sealed` file. That file stays if a restore then takes the reply, or if `replies` without `--into` is the first to hear that the reply was withdrawn. It takes up disk, and no reply is lost.

**Cause.** Such a file is removed only while its own reply is handled by a call that has the folder. After a restore the reply never comes again. After a withdrawal it has been handled without the folder. Nothing sweeps the folder.

**Test.** `TestKnownBugUnfinishedDownloadStays` shows both ways with an envelope, which a stopped handler leaves every time. Only the tester's runs have shown a `.part`.

**Left to try.** A call with the folder could remove what belongs to no reply that is still owed. It must spare another call's download, and a whole envelope that may be the only copy.

# A repeat took over a saved file without finishing what its killed run had begun

Status: fixed

**Found by** the tester of a source under disk faults, a model.

**How it showed.** `replies --into` was killed just after a file had its name. The repeat confirmed the file, which lost that name when its stick was pulled. Of a sealed file, a hidden readable copy stayed.

**Cause.** A file under its final name was taken as done. Its folder was not synced, and its temporary name was not removed.

**Fix.** The repeat does both before it shows the reply.

**Test.** `TestNoHiddenCopyOfAnOpenedFileOutlastsTheNextRun`. Only the tester's script, which pulls a real disk, shows the sync.

**Cost.** One sync for each such file.

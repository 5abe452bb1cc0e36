# After a restore, a file that the source has stayed "waiting"

Status: partly fixed

**Found by** the tester of the operator's tools (the script tester-operator/09). A source downloaded a file, and a backup from before that was restored.
`inbox read` showed the file as waiting for good, and `inbox delete` spared it.

**Cause.** Only a download's own connection said that a file was fetched, and the source had no reason to open another. The inbox alone cannot tell, since a source may have the file's name and have yet to download it.

**Fix.** A stream's state recalls its last 12 downloads, and each hello names the last. If the store holds that file unfetched, it asks for the whole recall, and records them all. So an ordinary connection takes no further dial.

**What is left.** A file stays waiting if 12 others were downloaded after it, if the app stored no state after the download, or if the source downloads another file before its stream connects to the restored inbox. `inbox withdraw` removes it.
A state has a bounded size, and nothing else recalls the download.

**Tests.** `TestASourceRecallsTheDownloadsThatARestoreForgot` and `TestAFetchedFileShowsAsReceivedAfterARestore`. `TestKnownBugFetchedFileWaitsAfterRestore` shows the thirteenth file.

**Cost.** The stream state is at version 5. It shows which of the last replies were files that the source downloaded, but nothing of their names or content. A hello is 18 bytes longer after the first download.

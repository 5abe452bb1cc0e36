# After a restore, a file that the source has stayed "waiting"

Status: partly fixed

**Found by** the tester of the operator's tools (the script tester-operator/09). A source downloaded a file, and a backup from before that was restored.
`inbox read` showed the file as waiting for good, and `inbox delete` spared it.

**Cause.** Only a download's own connection said that a file was fetched, and the source had no reason to open another. The inbox alone cannot tell, since a source may have the file's name and have yet to download it.

**Fix.** A stream's state recalls its last 12 downloads, and each hello names the last. If the store holds that file unfetched, it asks for the whole recall, and records them all. So an ordinary connection takes no further dial.

**The folder.** `cursors.json.replies` now marks each finished download too, by the reply's tag. When a stream connects, the inbox checks up to 1,024 of its unfetched files against those marks.
That needs nothing of the source's state, so it also covers the earlier releases' sources (`TestTheFolderRecallsMoreDownloadsThanASourceDoes`). It costs a read of that file for each connection of a stream that holds replies, and shows the folder's holder which replies of a known stream were downloaded.

**Found by the clients' tester.** `replies --all --into` downloads on a second stream, whose recall was never stored. It now is (`TestAFileThatWasSavedOnlyLaterShowsAsReceivedAfterARestore`).

**What is left.** If the folder went back too, or its machine was down while another served the download, only the source recalls it. A file then stays waiting if 12 others were downloaded after it, if the app stored no state after the download, or if the source downloads another file before its stream connects to the restored inbox. `inbox withdraw` removes it.
A state could also say "I await no file below number N". That was not tried: it needs a new format, and one file that the user never wants would stop N for good.

**Tests.** `TestASourceRecallsTheDownloadsThatARestoreForgot` and `TestAFetchedFileShowsAsReceivedAfterARestore`. `TestKnownBugFetchedFileWaitsAfterRestore` shows the thirteenth file, with no folder.

**Cost.** The stream state is at version 5. It shows which of the last replies were files that the source downloaded, but nothing of their names or content. A hello is 18 bytes longer after the first download.

The last tester, a model, also met it after a power cut and a later restore, with the folder in place. The marks were never synced, so a cut took the last of them.
A commit that has marks now syncs the file before it is confirmed, and a download that is reported again is marked again (`TestAPowerCutTakesNoMarkOfWhatWasConfirmed`). The test models the cut by putting the file back as it was at its last sync.
Marks that come as news are synced in the background, since a process whose news waits for a disk would be taken for gone (`TestMarksThatAreHeardAreSyncedAndHoldUpNoNews`).
That costs one more sync in each commit that adds, deletes or keeps a reply or ends a download, also on PostgreSQL, where a folder's slow disk now delays such commits. In the embedded store, on a busy shared disk, the median of one reply went from 2.9 to 4.6 ms, and that of 200 at once from 19 to 30 ms. With that disk badly overloaded, one reply went from 73 to 145 ms.

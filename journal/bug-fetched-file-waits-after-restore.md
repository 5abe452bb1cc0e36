# After a restore, a file that the source has stays "waiting"

Status: open

**Found by** the tester of the operator's tools (the script tester-operator/09, which still shows it). A source downloads a file, and a backup from before that is restored.
`inbox read` shows the file as waiting for good, and `inbox delete` spares it. `inbox withdraw` removes it.

**Cause.** Each hello repeats how many replies the source has kept, but only a download's own connection says that a file was fetched. The source has no reason to open another.

**No fix in the inbox is possible.** The restored store, and the source's hello, are the same as if the source had stored the file's name and had yet to download it. To take the file for fetched would delete one that a source still needs.

**What is left to try.** A stream's state could list its last downloads, and a hello could repeat them. That changes the state's format and the hello, and an app would have to store its state after each download.
It would also leave on the source's device a record of which files it has fetched. Nobody has tried it.

**Test.** None but the script.

`TestKnownBugFetchedFileWaitsAfterRestore` shows what stays open.

# A conversation does not offer again a file that was gone and has come back

Status: fixed

**Found by** the tester of the source's programs, a model.

**How it shows.** `replies` announces a file, which is gone when the source goes to save it. The newsroom posts it again under its key, or a restore undoes its withdrawal.
`replies --into` then says "No new replies", and the newsroom sees the file as untaken. `replies --all --into` saves it, but nothing tells the source to try that again.

**Cause.** The stream and the conversation both pass over a reply that was shown before, and nothing records that the source has since looked for its file in vain.

**Fix.** [A file is owed until it is saved](../replies-by-id.md#owed-files), and each `Receive` with a folder saves the owed files that the inbox has.

**Tests.** `TestAFileIsOwedUntilItIsSaved` and `TestAFollowerSavesAnOwedFileAsItComesBack`.

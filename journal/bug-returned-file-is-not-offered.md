# A conversation does not offer again a file that was gone and has come back

Status: open

**Found by** the tester of the source's programs, a model.

**How it shows.** `replies` announces a file, which is gone when the source goes to save it. The newsroom posts it again under its key, or a restore undoes its withdrawal.
`replies --into` then says "No new replies", and the newsroom sees the file as untaken. `replies --all --into` saves it, but nothing tells the source to try that again.

**Cause.** The stream and the conversation both pass over a reply that was shown before, and nothing records that the source has since looked for its file in vain.

**Left to try.** No attempt has been made. A run with `All` and `Into` could note the announced files that it did not get, as is done for spoilt ones. The conversation would first have to record which replies are files.

**Test.** `TestKnownBugReturnedFileIsNotOffered`.

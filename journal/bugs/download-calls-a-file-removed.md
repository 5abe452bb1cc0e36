# After a kill, Download said that the inbox had no such file

Status: fixed

**Found by** a model that checked a record of clients' requests.

**How it showed.** An app stored a reply, and was killed before `Receive` had recorded that. `Download` then gave `ErrRemoved`, although the inbox held the file.

**Cause.** `Download` passed over a reply that was in doubt, and gave `ErrRemoved` for all that it had not found.

**Fix.** Whoever names a reply has had it, so `Download` settles the doubt. A reply that the inbox has, and that this copy has yet to receive, gets another error.

**Cost.** None.

**Test.** `TestDownloadSavesTheFileOfAReplyThatIsInDoubt`

# `inbox follow --as` skipped messages after a power cut

Status: fixed

**Found by** a model that tested clients under power cuts. The command had shown five tips into a file, which was empty afterwards, and its next run began at the sixth.

**Cause.** It acknowledged what it had printed, and never synced that.

**Fix.** It syncs an output that is a file before it acknowledges, as `replies` does.

**Cost.** One sync for each page of messages that goes into a file.

**Test.** `TestFollowAcknowledgesNothingThatItsFileMayLose`.

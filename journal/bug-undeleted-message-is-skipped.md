# A service skips a message whose deletion a restore undid

Status: open

**Found by** the tester of the fixes to reading, a model, with the script break-reading/01. It shows on fde07fa too.

**How it showed.** A message is deleted by mistake before the service has read it, and the service reads on. A restore brings the message back, behind the service's cursor. The service never gets it, and its next trim deletes it again.

**Cause.** A backup from the past of the copy that was read counts as read. That leaves out what was deleted in between.

**What was considered, and not built.** The ledger could record each deletion of a message that no reader has had, and a restore that brings one back could renumber.
But the inbox cannot tell the service from a reporter who looked at the message before deleting it, which is the usual case. Counting every deletion would make a service that keeps only a cursor act twice on everything after most ordinary restores. A `Bookmark` would take the message for read either way.

**Way round.** After such a restore, start the service from cursor 0, and let it go by `id`.

`TestKnownBugUndeletedMessageIsSkipped` shows it.

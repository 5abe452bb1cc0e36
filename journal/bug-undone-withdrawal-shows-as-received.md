# After a restore, a reply that its source never saw shows as received

Status: open

**Found by** the tester of the repairs to restores, a model, on the real programs.

**How it showed.** A reply was posted, backed up and withdrawn, and its source saw only that it was deleted. After the restore, `inbox read` called it received, and the API gave `taken: true`.

**Cause.** Only the store records that a source passed a reply without getting it, and the restore undoes that. The source's next hello then passes the reply, and the store believes that it was taken.

**Not tried.** It was found too late. The folder's marks could recall the deletion, as they do downloads, and so could the source's state.

**Test.** `TestKnownBugUndoneWithdrawalShowsAsReceived`.

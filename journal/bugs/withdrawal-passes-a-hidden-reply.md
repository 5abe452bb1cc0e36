# `delete --withdraw` left a colleague's reply, and did not say so

Status: fixed

**Found by** a model that tested the reporters' tools, before the offer to withdraw was released.

**How it showed.** A reporter who had yet to check a new colleague's invitation deleted a source with `--withdraw`. The command succeeded, and the codename could still read that colleague's reply.

**Cause.** Only the replies that the deleter could read counted as waiting.

**Fix.** Every reply that the source has not confirmed is counted and withdrawn, and the deletion fails at its end if the inbox refuses one. A source's mark covers those replies, so the page withdraws none that its dialog has not counted.

**Cost.** A colleague's private reply now spares a source that was selected before it, as any other does.

**Test.** `TestADeletionWithdrawsRepliesThatItsReporterCannotRead`.

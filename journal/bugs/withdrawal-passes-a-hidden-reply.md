# `delete --withdraw` left a colleague's reply, and did not say so

Status: fixed

**Found by** a model that tested the reporters' tools, before the offer to withdraw was released.

**How it showed.** A reporter who had yet to check a new colleague's invitation deleted a source with `--withdraw`. The command succeeded, and the codename could still read that colleague's reply.

**Cause.** Only the replies that the deleter could read counted as waiting.

**Fix.** Every reply that the source has not confirmed is counted. Those that the deleter can open are withdrawn, and if any stays, the deletion fails at its end and says how many. A source's mark covers those replies, so the page withdraws none that its dialog has not counted.

The first form withdrew them all, and left the rights to the inbox. A model that tested it lost a colleague's private reply that way, since the inbox protects one only while its private tip is stored.

The first tester also found that the advice to add `--withdraw` could not work for a colleague's reply once the tips had gone. The command now names who can still withdraw it, and lists the replies again at its end, so that it also tells of one that came during its question (`TestADeletionOffersToWithdrawTheRepliesThatWait`).

**Cost.** A colleague's private reply now spares a source that was selected before it, as any other does.

**Test.** `TestADeletionCountsAndSparesTheRepliesThatItsReporterCannotRead` and `TestADeletionWithdrawsTheReplyOfAColleagueWhomItsReporterHasYetToCheck`.

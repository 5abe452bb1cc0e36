# An old invitation leads a source back to a dropped key

Status: fixed

**Found by** the tester of sealed tips, a model, by reading.

**How it showed.** After `--new-reporters`, the earlier invitation was refused with the advice to add that flag if its fingerprint had been published. It had been, so the source would go back to a key that may be stolen.

**Cause.** Invitations have no order, and the refusal did not look at the keys that the conversation had given up.

**Fix.** The refusal says that the invitation has such a key and is probably old, and sends the source to the one that is published today. The flag still takes it, since a reporter who has left may come back.

**Test.** `TestAnInvitationWithADroppedKeyIsCalledOld`.

**Cost.** None.

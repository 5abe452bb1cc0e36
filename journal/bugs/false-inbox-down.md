# The status said "down" while a long reply flowed

Status: fixed

**Found by** the model that tested sources, with the script sources/16.

**Cause.** One look that found nothing moving set the trouble, and only a whole frame cleared it.

**Fix.** A look that finds bytes moving clears it, and so does each 64 KiB of a reply.

**Test.** `TestTheStatusMendsWhileALongReplyFlows`.

**Cost.** None.

**Tried or rejected.** Clearing it only at a look was not enough. Each piece of a reply restarts the timer, so on a line of 160 kbit/s no look ever came.

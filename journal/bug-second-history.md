# Authorities that all lose their disks can sign a second history

Status: open

**Found by** the model that listed the known bugs, in the threat model.

**How it shows.** Every authority starts with its key and an empty disk, and no relay shows it a signed consensus. They then sign other documents for epochs that they had signed before.

**Cause.** An empty disk looks like that of a network which is being founded, and [only the relays know better](../docs/authorities.md#losing-more-than-f-disks).

**Fix left to try.** Require an explicit founding. That adds a step to the released way of founding, and a file beside the key would be lost with the same disk.

**Test.** `TestKnownBugSecondHistory` finds two documents for epoch 1.

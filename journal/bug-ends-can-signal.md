# Colluding ends can mark a user

Status: open

**Found by** the review of what the project's own journal and manual admit (K27, K46).

**Cause.** No seal covers a bulk cell's precedence, since every relay on the way must read it. An entry can write a tag there, which an exit reads. An inbox can also send one stream to an address of its own.

**Does it break a promise?** Yes: "a changed cell is never taken" does not hold for those three bits.

**Why it stays.** No fix was tried. Having middles ignore the bits would undo the catching up of transfers, and colluding ends could still signal by drops and timing.
A seal cannot cover the bits either, since each relay rightly raises them for cells that have waited in its queue. A middle that set them only from its own waits would still pass a signal, since the entry decides when a queue forms there.

**Test.** `TestKnownBugEndsCanSignal`. A first version sent its tag on the queue for chat, which clears it, and so passed.

# A source is not told that its file is damaged

Status: open

**Found by** a tester who cut `PIECES` short, lengthened it as the manual says, and sent a lost file again under its key. The source was told that it was saved. One wrong bit does the same.

**Cause.** A repeat is recognised by the record of its upload, which outlasts the content and does not lead to it. Sources learn of a loss only from their marks, and damage to a piece takes none away.
To the source, a damaged file thus looks like one that the service has read and deleted.

**What is done.** Damage fails only the body that it hits, and the service's errors name that one. A service can ask for it again, and a new key brings a new copy.

**What would mend it.** Deleting a damaged body would have to drop the record of its upload and its stream's marks, so that the source's next hello finds the loss as it does after a restore. That has not been tried.

**Test.** `TestKnownBugDamageIsUntold`.

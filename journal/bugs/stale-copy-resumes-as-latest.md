# A stale copy resumed as the latest

Status: fixed

**Found by** a model that tested the fixes to restores.

**How it showed.** A copy was started and held, and the original then confirmed a message. Back in place, the copy accepted `resume --latest`.

**Cause.** The copy's count of syncs had grown during its hold, and so hid the original's.

**Fix.** A held shard counts no syncs.

**Cost.** None.

**Tests.** `TestACopyCountsNothingWhileItIsHeld`.

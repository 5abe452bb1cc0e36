# `send` panics if it cannot make its lock

Status: fixed

**Found by** the tester of a source under disk faults, a model.

**How it showed.** With two free inodes on the conversation's disk, `Send` ended its process.

**Cause.** The failed call left a nil function for unlocking, which the clean-up called.

**Fix.** It is kept only if the lock was made.

**Test.** `TestASendThatCannotMakeItsLockFails`.

**Cost.** None.

# The manual did not say what `Close` does to a write that is under way

Status: fixed

**Found by** a model, as a lead that had not been reproduced: a destination might see a clean end after a part of a write.

**How it showed.** It does see that. But the write returns `ErrClosed` and a count, and exactly that many bytes arrive, as with TCP. So nothing is lost or confirmed wrongly.
The fault was in the manual, which said that each `Write` stays whole, and meant that writes do not mix.

**Fix.** The manual and the comment of `Conn.Close` now say what happens, and point to `Abort`. A reset would break the promise that `Close` delivers what was written, since it destroys earlier writes that have returned nil.

**A race beside it,** found by reading. `Client.Close` resets a connection whose write it cuts short. A write that began between its look and its close could still be cut, and end cleanly. Such a write now fails before it queues anything. `TestAWriteThatBeginsAsItsClientClosesQueuesNothing` writes in that window.

**Test.** `TestAWriteThatCloseCutsShortCountsWhatArrives` holds the count and the clean end. It passes on the earlier code too.

# An early release's store was held as a copy if it was upgraded after a kill

Status: fixed

**Found by** a model that tested the operator's tools on the real programs, before the change that caused it was released.

**How it showed.** An inbox of store format 3 erased a stream, was killed before its next write, and was upgraded in place. It was held as `copied`.

**Cause.** Files that were each finished before the next began [count as a copy](every-copy-is-gone.md), since an original's log is written later. That overlooked a log which has yet to be written.

**Fix.** The order of the files shows nothing while a log is empty.

**Cost.** A copy of such a store that has dropped its times is known only by its tables' dates.

**Test.** `TestADatabaseThatIsKilledBeforeItsFirstWriteIsNoCopy`

# A reply counted as received without its Commit

Status: fixed

**Found by** a model that tested power cuts and full disks.

**How it showed.** An app was killed between its write and `Commit`. On the next run `Has` found the reply in the system's cache, the inbox called it taken, and a power cut lost it.

**Cause.** `Commit` followed only the handler.

**Fix.** It follows a yes from `Has` too.

**Cost.** One more `Commit` after a kill.

**Test.** `TestAReplyThatHasSettlesCountsOnlyOnceItIsCommitted`

# A rehearsed restore on other machines held the real inbox

Status: fixed

**Found by** a model that tested the fixes to restores, before any release had it.

**How it showed.** A backup was restored onto three further machines, and resumed. Within seconds the real inbox was held as gone back.

**Cause.** Those machines had the real `address` and `peers.key`. Their new call to that address introduced them, with their later counts of syncs and their places.

**Fix.** That call only listens. The caller takes the counts, and the rest only with a map of its own store which says that it has been removed.

**Cost.** Machines of a replaced store are held only if they hear of its successor, and the successor no longer calls them.

**Tests.** `TestARehearsedRestoreTellsTheRealInboxNothing`.

# The longest Scope ended at once

Status: fixed

**Found by** the model that tested clients. Every call under `new Scope(Long.MAX_VALUE)` timed out.

**Cause.** The milliseconds overflowed a duration.

**Fix.** They stop at the longest duration, for `KeepAliveMillis` too.

**Test.** `TestTheLongestTimeoutHasNotPassed`.

**Cost.** None.

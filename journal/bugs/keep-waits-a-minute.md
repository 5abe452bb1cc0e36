# After an inbox's restart, `Keep` was not reported for up to a minute

Status: fixed

**Found by** the model that tested the core, from reading, and shown by the one that tried the streams' fixes. Eight idle streams called `Keep` 2 s after a restart, and 8 s later the inbox had heard from none. The manual promises 5 s.

**Cause.** An idle stream comes back after a random time, and lends its circuit to a transfer for a minute. A `Keep` ended neither wait, unless `Flush` or `Sleep` followed it.

**Fix.** A stream is not idle until its last `Keep` has gone out on a connection that the inbox has welcomed.

**Test.** `TestKeepBringsAnIdleStreamBack`.

**Cost.** Such streams join the first wave after a restart.

**Tried or rejected.** To wait until the inbox has confirmed the `Keep` would put nearly every stream in that wave, since only `Flush` and `Sleep` ask for that.

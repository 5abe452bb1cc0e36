# `Waiting` said 0 while a reply waited

Status: fixed

**Found by** the model that tested clients, with a phone that lost its signal just after `Sleep`.

**Cause.** `Waiting` took any later welcome for its answer. That included one which the inbox had made before the call, for a hello, a `Flush`, a `Sleep` or an earlier `Waiting`, and which the circuit delivered late.

**Fix.** A connection has at most one request for a welcome out, so each welcome belongs to a known request. `Waiting` takes only one that was asked for after its call began.

**Test.** `TestWaitingTakesNoAnswerFromBeforeItsCall`.

**Cost.** `Waiting`, or a `Flush` after `Keep`, takes one more round trip if another request is already out.

**Tried or rejected.** Counting requests and welcomes does not do, since the inbox may answer two requests with one.

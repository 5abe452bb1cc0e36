# A test of the messenger failed as it ended

Status: fixed. The fault was the test's.

**Found by** CI. `TestLettersLeaveAFullInboxInOrder` had delivered all its letters, and then failed with `a daemon ended: the inbox answered 503: "the inbox is closed"`. It had passed in every local run of CI.

**Cause.** The test's inbox and its service each ran under a child of `t.Context()`. Go cancels that before any cleanup, and walks its children in a map's order.
If the walking thread lost its core between the two, the inbox stopped while the service's context was still alive. The service rightly returned the inbox's error, and the test took that for a crash.
The inbox gives that error only once `Close` has begun, so it was not a fault of the product.

**Shown** by giving the test's context a million more children, which stretches the walk. The test then failed at the same line in 9 runs of 20. The error there was a refused connection, since the inbox had had time to stop altogether. We did not see the 503 itself again.

**Fix.** A daemon's context no longer hangs on the test's. Only its own cleanup ends it, and cleanups run in reverse, so a service stops before its inbox. With the million children, the test passed 20 runs of 20.
No assertion, limit or workload changed. `TestADaemonOutlivesThoseThatStartedAfterIt` fails without the fix. It costs nothing.

**Elsewhere.** We read the other tests that run a daemon under the test's context. None has one daemon that fails because another has stopped first.

# A hung process saved replies a second time

Status: fixed, as is [old-key-doubles](old-key-doubles.md)

**Found by** the tester of the fix for [late copies of files](hung-process-repeats-files.md), a model, on the real programs.

**How it showed.** One of two processes was paused. A service gave up on it, and at once posted its 20 replies to the other, under the same keys. It then posted 1,100 more and deleted them.
When the first process went on, the source got 7 to 11 of the 20 again.

**Cause.** The first requests were still in that process's sockets, and the store had [forgotten their keys](../naming-replies.md). The HTTP server notices a closed connection only in a race with the commit, and a cancelled call stayed in the queue.

**Fix.** Each change of the service's asks, in its own transaction, whether its caller still waits. It looks at the socket itself, and at the call's context. That holds for a late ban or deletion too.

**Test.** `TestACallWhoseCallerHasLeftChangesNothing`.

**Cost.** One system call for each change. A caller that closes its side of the connection before the answer now always gets `unavailable`, and changes nothing.

**What stays.** A request does not say how old it is. So one whose connection still looks open is an old retry like any other: its caller has retried without closing it, or the network has held back only the close.
On Windows, and with `Handler` in a service's own server, only the context is asked.

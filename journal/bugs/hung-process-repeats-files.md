# A hung process saved files a second time

Status: fixed

**Found by** the tester of the core, a model, on the real programs.

**How it showed.** One of two processes was paused while an app attached 1,300 small files. When it went on, three to six of them arrived again, though the app had repeated nothing.

**Cause.** The first copies were still in its sockets. By then the store had [forgotten those files](../naming-replies.md), and took the copies for new uploads.

**Fix.** An upload's hello says how many finished files its source has heard of. The store begins no upload on a hello that is 512 behind, and answers *stale* with its own count.
A living source dials again with that, so one whose state is that old still gets through. A late copy has nobody to do so.

**Test.** `TestALateCopyOfAFileIsNotSavedAgain`.

**Cost.** Ten bytes in an upload's hello, a new code, and one more dial for a state that is far behind.
A source of an earlier release sends no count and is never refused so, since it would dial for ever. Its late copies can still arrive again, with the same `id`.

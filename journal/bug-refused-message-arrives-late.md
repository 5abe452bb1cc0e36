# A message that a resumed stream called refused can arrive from the run before

Status: open

**Found by** the model that tested the core, from reading, and shown by the one that tried the fix of [saved-message-called-refused](bug-saved-message-called-refused.md). It is older than that fix.

**How it showed.** An exit's connection to the inbox stalled with a message in it, and the app was killed. The next run sent the message again, and got `ErrRefused` for `ErrQuota`. The service then made room, the stall ended, and the first copy was saved.
Nothing is lost or repeated: the same message is recognised when it is sent again, and another in its place gets `ErrForked`.

**Cause.** A welcome or a refusal shows only that the store lacks the message now. A stream knows of its own copies that are still on their way, and not of an earlier run's.

**Test.** `TestKnownBugRefusedMessageArrivesLate`.

**Tried.** A resumed stream cannot tell this history from one in which nothing was on its way, so the only fix at the source is to give `ErrUnknown` for all but a fork. That is two lines, and in the tests of the library, the phone bindings, the commands and the example it broke one assertion.
It was not kept, since nearly every real stream is resumed. Apps would no longer hear "not saved" in plain use, and one that repeats what is unknown would repeat a file over the quota for ever.

**Not tried.** The inbox could record each refusal, and make any hello from before it ask again, as *stale* does for uploads. That changes the store and the hello, and leaves a message that was refused because its stream was closed.
To end a stream's other connections at a refusal would mend only the case of one process.

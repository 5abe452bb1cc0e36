# `replies --all` and the page leave out a reply that was posted again

Status: fixed

**Found by** the tester of the fixes to replies, a model.

**How it showed.** The source read a sealed reply, a restore lost it, and the reporter posted it again. The next `replies --all` lacked it, and only a second run showed it.

**Cause.** It came among the new replies, and was passed over there as seen.

**Fix.** A call with `All` passes over only what it has itself given.

**Test.** `TestAllGivesAReplyThatWasPostedAgainAfterARestore`.

**Cost.** None.

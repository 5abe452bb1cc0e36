# `replies --all` and the page leave out a reply that was posted again

Status: fixed

**Found by** the tester of the fixes to replies, a model.

**How it showed.** The source read a sealed reply, a restore lost it, and the reporter posted it again. The next `replies --all` lacked it, and only a second run showed it.

**Cause.** It came among the new replies, and was passed over there as seen.

**Fix.** A call with `All` passes over only what it has itself given.

**Test.** `TestAllGivesAReplyThatWasPostedAgainAfterARestore`.

**Cost.** None.

**Second fix.** The tester of the source's programs, a model, posted an unsealed text and file again behind a new reply. `replies --all --into` left both out, since it looked only as far as the state had come, and the stream drops a repeat beyond that.
After any loss, `All` now looks through all that the inbox holds. `TestAllGivesWhatWasPostedAgainBehindANewReply` failed before. The cost is that such a call fetches its new texts twice.

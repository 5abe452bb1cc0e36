# After a restore, new replies were skipped and shown as taken

Status: fixed

**Found by** the tester of the core, a model, on the real programs. fde07fa shows it too.

**How it showed.** A source had read three replies that a restore then lost. While it was away, 1,040 new ones were posted and the new third was withdrawn. It never got the new first and second, and both showed as `taken`.

**Cause.** The store forgets the tag of a deleted reply after 1,024 more, and took any hello that named such a reply's number for one that had had all before it.

**Fix.** Beyond what the source is known to have kept, a forgotten tag vouches for nothing. The hello is asked for its series, and the store looks for the last reply that it holds and the source has had.
It accepts the hello's position only if it holds no reply between the two. The search steps over a forgotten reply to the next that it knows, or it would stop too early and repeat.

**Rejected.** To refuse every such hello would tell a source of a restore that never was.

**Cost.** Such a hello takes one more connection and a few scans of one row.

**Test.** Four of the seven cases of `TestAForgottenReplyVouchesForNoneBeforeIt` fail without the fix. The others check that no loss is told falsely.

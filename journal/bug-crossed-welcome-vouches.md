# A welcome that crossed a question counted as its answer

Status: fixed

**Found by** the model that tried the fix of [lost-file-never-told](bug-lost-file-never-told.md), from reading. It was shown only against a scripted inbox.

**Cause.** A finished upload asks the inbox to find another file in the same commit, and took the next welcome for the answer. But the inbox also welcomes it unasked when it checks its store, so a restore at that moment could have gone untold.

**Fix.** The welcome names the file that its commit found, in 26 more bytes. With an inbox of an earlier release the next welcome still counts.

**Test.** `TestAWelcomeVouchesOnlyForTheFileThatItNames`.

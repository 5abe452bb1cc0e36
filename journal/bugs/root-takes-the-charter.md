# `authority witness` or `replace`, run as root, kept the authority from starting

Status: fixed

**Found by** the tester of changes of authorities, a model, on real processes.

**How it showed.** The charter then belonged to root with mode 0600, and the restart failed.

**Cause.** These commands wrote a new file, whereas `allow` keeps the owner and the mode.

**Fix.** They keep both too.

**Test.** `TestAChangedCharterStaysReadableToTheAuthority`.

**Cost.** None.

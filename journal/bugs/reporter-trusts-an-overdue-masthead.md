# An operator could hide a revocation from reporters for ever

Status: fixed

**Found by** a model that reviewed the code.

**How it showed.** Replies, notes and hand-overs were sealed for a stolen key on the word of a masthead that had run out a year before.

**Cause.** Only sources read a masthead's date.

**Fix.** Nothing leaves under an overdue masthead until the reporter agrees, on the page or with `--accept-overdue`. The page and `reporter list` tell of it.

**Cost.** A script that answers fails while the editor is late.

**Tests.** `TestNothingLeavesUnderAnOverdueMasthead`, `TestThePageWritesUnderAnOverdueMastheadOnceTheReporterAgrees` and `TestTheCommandsRefuseAMastheadThatIsOutOfDate`.

**Found by the tester of that fix,** a model. `--accept-overdue` failed once if the inbox had a later masthead that was overdue too. The command now fetches that first.

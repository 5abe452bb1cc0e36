# A stop kept text that had just been deleted

Status: fixed

**Found by** the testers of privacy and of the service's side, with the scripts privacy/07 and service/13. Text that was deleted within 10 s of a clean stop stayed in the folder and in its backup.

**Cause.** Only the sweep reclaimed, and closing ended the sweep.

**Fix.** The embedded store reclaims as it closes, if anything was deleted since the last time. If that fails or takes over a minute, `Close` returns an error that says so.

**Test.** `TestClosingErasesWhatWasDeleted`.

**Cost.** Such a stop takes as long as one reclaiming, and at most a minute more than before.

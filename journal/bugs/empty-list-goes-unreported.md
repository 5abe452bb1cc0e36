# A consensus that allowed no destination was called healthy

Status: fixed

**Found by** a tester, a model, as an untraced lead.

**How it showed.** The operators all disallowed the only destination, and were split over its successor. The consensus then allowed nothing, and neither `authority status`, the page's alerts nor the metrics said so.

**Cause.** [Each destination changes by its own quorum](allow-waits-for-the-charter.md), so the list can be empty although no charter's is. The check of a consensus looked only at its relays.

**Fix.** An empty list counts as a reason why clients have no path, and the message says what to do. The epochs go on, so one `allow` by a quorum mends it.

**Not built.** Keeping the last destination until another is agreed would keep a seized inbox within reach after a quorum had disallowed it.

**Test.** `TestTheLastDestinationGoesBeforeItsSuccessorIsAgreed`.

**Cost.** None.

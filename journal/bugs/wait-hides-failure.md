# With `wait`, a silent store looked empty

Status: fixed

**Found by** three testers (the scripts postgres/04, service/11 and reports/12). The answer was `200 []` while messages were unread.

**Cause.** The time limit covered the read too, and any error after it became an empty page.

**Fix.** `wait` bounds only the time between reads. When it is up, the call reads once more and returns that answer, which also covers a wake-up that was lost.

**Test.** `TestWaitDoesNotTakeASilentStoreForAnEmptyOne` fails on fde07fa.

**Cost.** A call can outlast `wait` by as long as the store takes to fail.

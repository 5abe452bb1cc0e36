# A Bookmark takes more room than its test allowed

Status: fixed

**Found by** a model that checked the changes to tests ([tests-loosened](tests-loosened.md)).

**How it showed.** One run of an inbox left 1,202 bytes in a Bookmark, where `TestABookmarkStaysSmall` allowed 1,000. That limit was raised when the test failed.

**Cause.** A Bookmark now tells the writers of several databases apart, which mends [a skipped message](one-database-skips.md). That fix stays.

**Fix.** In JSON, the steps between a stretch's ends are in an exponential Golomb code whose order follows their mean. The test's ends take about 830 bytes in place of 1,098. What a Bookmark knows is unchanged, and both earlier forms still open.

**Tried.** A Rice code, or a mean over 4 or 16 steps, came within 3% of that on the test's run. A Rice code has no bound on one step's length.

**Cost.** A program that is built with the code between fde07fa and this fix refuses the new form with an error. fde07fa ignores the ends.

**Tests.** `TestABookmarkStaysSmall` has its limit of 1,000 again. There are also `TestABookmarkComesBackFromJSONUnchanged`, `TestEachStoredFormOfABookmarksEndsOpens` and `FuzzBookmarkEnds`.
With that limit, the test fails on the code from just before the fix.

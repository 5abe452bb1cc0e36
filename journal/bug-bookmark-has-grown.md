# A Bookmark takes more room than its test allowed

Status: open. It costs only room, and nothing is lost or repeated.

**Found by** a model that checked the changes to tests ([tests-loosened](bug-tests-loosened.md)).

**How it shows.** One run of an inbox leaves 1,202 bytes in a Bookmark, where `TestABookmarkStaysSmall` allowed 1,000. That limit was raised when the test failed.

**Cause.** A Bookmark now tells the writers of several databases apart, which mends [a skipped message](bug-one-database-skips.md). That fix stays.

**Tried.** Nothing in code. By [an estimate](bug-service-acts-twice.md), a coding in bits would need about 950 bytes.

**Test.** `TestKnownBugBookmarkHasGrown` has the old limit.

# With an empty first database, a wrong list opened

Status: fixed

**Found by** the tester of the stores, a model (the script stores/03).

**How it showed.** After the first of two databases was lost, a list that was too long or too short marked the empty one for good, and the right list was then refused.

**Cause.** An empty database took whatever place it was opened at, before the others were asked. Nothing else knew the list's length.

**Fix.** The inbox checks its key and the list against every database before it changes any. If all are empty, it checks the length against the folder's `database.count`.

**Test.** `TestAWrongListChangesNoEmptyDatabase`.

**Cost.** One more file in the folder, and one more connection to each database at a start. A folder gets that file at its first start under this release.

# One damaged block kept the whole store shut

Status: fixed

**Found by** a model's search of the store for mishandled errors. It was shown only by a test.

**How it showed.** If the block with the records of unfinished messages was damaged, the inbox did not start, so nothing else could be read.

**Cause.** The embedded store discards unfinished bodies as it opens, and damage that it met there failed the start.

**Fix.** It discards those that it can read, and opens. The damage is logged, as each sweep meets it again.

**Test.** `TestADamagedSpoolDoesNotKeepTheStoreShut`.

**Cost.** None.

# A restore refused a folder that had lost `store.key`

Status: fixed

**Found by** the tester of the fixes to restores and replicas, a model. The key had been rotated since the backup.

**Cause.** Where the two identities differed, only the folder's own `store.key` could show that the backup was this inbox's.

**Fix.** A `succession.pem` that leads from the backup's key to the folder's shows that too.

**Test.** `TestARestoreBringsBackTheStoresKeyAfterALaterRotation`.

**Cost.** None.

# Growing with one damaged body left an inbox that served nothing

Status: fixed

**Found by** the tester of the fixes to restores and replicas, a model. The two new replicas never caught up, and the ref could not be deleted without them.

**Cause.** A copy fails at a damaged piece, and a grown store has no other source.

**Fix.** `grow` first reads the store as a backup does. It refuses one with damage, and names what to delete.

**Test.** `TestADamagedStoreGrowsOnlyOnceThatIsDeleted`.

**Cost.** Growing reads the whole store once more.

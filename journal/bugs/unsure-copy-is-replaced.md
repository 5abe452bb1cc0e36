# A returning leader's last write was replaced after `resume --without`

Status: fixed

**Found by** a model that checked [what no program can tell](every-copy-is-gone.md).

**How it showed.** A leader confirmed a write and lost its power. The other holder went back to a snapshot, the third was behind, and the operator ran `inbox resume --without`. When the leader returned it caught up, and the only copy of that write was replaced.

**Cause.** A commit is synced only with the next entry, so the leader could not know whether its last entry had been confirmed. It kept that entry only if the survivors had evidence of a loss, and a snapshot leaves none.

**Fix.** It keeps such an entry after every order to go on without it, and halts. That removes a condition from `leaps.go`.

**Cost.** A machine that died under load often has an entry that neither survivor has. If the operator went on without it, its replica of that shard now needs a refill, or a spare machine, although nothing was lost.
The halt keeps a copy to read. It does not put the write back into the inbox.

**Test.** `TestAReturningDiskKeepsALastWriteThatASnapshotLost`.

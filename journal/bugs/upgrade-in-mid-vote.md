# Authorities that were stopped in mid-vote signed nothing after the upgrade

Status: fixed

**Found by** the project's own upgrade test, in one of three upgrades from faa8cd6 under load. The changelog told operators not to stop during a vote.

**Cause.** An epoch is a block of votes and then a block of signatures. The votes of faa8cd6 make a document only by its rules, so after an upgrade they are cast again.
But if the authorities were already locked on the signatures, or one had committed them, no other block could follow, and that one could not be applied.

**Fix.** If one authority has committed the signatures, the others take its checkpoint. They check the commit, the quorum's signatures on the document, the parent and the members, but must trust it for
that epoch's unpublished measurements. If every authority says that it has not, nobody has published the document, so all commit the block as an empty one and vote again.

**Tests.** Those of `internal/authority/upgrade_test.go`, on checkpoints and write-ahead logs that faa8cd6 wrote.

**Cost.** In that case every authority must be upgraded and started before the next epoch, since one that is down may have published the document. `status` says so. The log's status has a new field.

**What failed.** Eighteen real upgrades, each stopped at random within 150 ms of the votes' block, all went on, so the tests use files that were copied in the short moment between the blocks.
Skipping the signatures without asking everyone would sign a second document for the epoch. Deleting the write-ahead logs would leave every authority unable to sign in the round that it had reached.

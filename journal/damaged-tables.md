# A store goes on beside a damaged table

**Problem.** A review named this among the five most complicated places. To [keep writing and erasing](bugs/damage-stops-deleting.md) beside one bad block,
the store has `blank.go`, `table_blocks.go`, `fence.go`, `jam.go` and the backup's gaps, about 780 lines. It even rewrites Pebble's blocks at their exact length.
The review proposed one rule in their place: a damaged store refuses writes until it is restored or refilled. It was to be kept only if no promise or test got weaker.

**The trial** was rough, on ccc38b098, and was not committed. Those four files went, and a backup failed on a damaged table.
Once Pebble had reported damage, every commit and all rewriting of tables failed with `kv.ErrDamaged`. A read that the disk had refused lifted that when it succeeded.

It saved 652 lines of product, since 732 went and 80 came. The 141 lines of `gaps.go` had to stay, because 81d37841 writes backups with gaps, and those must open.

We ran all 67 tests of `embedded`, and 37 tests of damage in `store`, `replica` and `inbox`, once each. All passed before the change, and 17 failed with it. Two were first adapted to the new field that says damage was met.

| What got weaker | Tests that failed |
| --- | --- |
| "Damage fails only the calls that meet it." One bad block stopped the receipts of every stream. | `TestDamageFailsOnlyItsOwnStreams`, `TestADamagedBlockCostsOnlyWhatItHolds`, `TestADamagedNewTableHoldsNoCommit`, `TestADamagedSpoolDoesNotKeepTheStoreShut`, `TestDamagedOwnersFreeNoSlot`, `TestAConsumerIsToldHowToPassADamagedBlockOfMessages` |
| "`retention` … deletes on time." A deletion is a write. | `TestRetentionGoesOnPastADamagedBlockOfMessages`, `TestADamagedReadingOfTheClockDelaysTheRetentionOnce` |
| "Deleted text leaves a small store's files in about 10 s." It stayed even in sound tables. | `TestADamagedNewTableStopsNoErasing`, `TestADamagedTableStopsNoErasingAroundIt`, `TestADeletedRowLeavesADamagedTable`, `TestBlankingErasesWhatIsDeletedAndChangesNoRead`, `TestAStopErasesTextsFromADamagedTableAndSucceeds`, `TestAPieceDeletedDuringRefusalsIsErasedAfterThem` |
| "`inbox backup` saves all that it can read", in docs/database.md. | `TestABackupOfADamagedTableRestoresAllElseAndCallsNothingAbsent`, `TestAStoreWithAGapInItsLogServesItsConsumers` |
| No promise, perhaps. This test hung, which we did not look into, and a finished version might pass it. | `TestALeaderWithADamagedTableGivesWay` |

The first three rows quote docs/promises.md. For the first it named only `TestStormsOfPowerCutsAndDamage`, which still passed. So it now names `TestDamageFailsOnlyItsOwnStreams` too.

**Decision.** The code stays. A replica can be refilled, but a lone store could then only go back to its last backup, and one wrong bit would cost all that was saved since.
A backup with gaps would avoid that loss, at about 100 of the saved lines, but the three promises would still be weaker.

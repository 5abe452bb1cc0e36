# The upgrade on PostgreSQL needed room for two more copies

Status: fixed

**Found by** a tester of the operator's tools, a model.

**How it showed.** With room for 1.2 copies of a table of small rows, the upgrade from faa8cd6 filled the disk and began again, without end.

**Cause.** The sealed copy left 30% of each page free, and the rewrite that follows never freed the rows that it had moved.

**Fix.** The sealed copy is packed, and the rewrite vacuums after each twentieth of the rows. The tester's table of 22 MB then took 25 MB more at the peak, where it had taken 45.

**Test.** `TestAnUpgradeOnPostgresReusesTheRoomOfWhatItHasMoved`.

**Cost.** Some dozens of vacuums during an upgrade. A seal adds 49 bytes to a row and stops it from compressing, so the copy is still larger than the table. The manual now gives that room.

# An upgrade that met a promotion left old rows behind

Status: fixed

**Found by** a tester of failovers, a model, on the real programs.

**How it showed.** With `standby=none`, the primary was lost during an upgrade, and the inbox's process was paused until a standby had been promoted. The upgrade ended without an error, and old files then broke off as they were downloaded.

**Cause.** The upgrade kept its place in memory. Its connection was replaced silently, and it went on from a place that the new primary had not reached.

**Fix.** It forgets the place whenever it has lost sight of the database, and looks for the first old row again.

**Test.** `TestAnUpgradeThatMeetsAPromotionSkipsNoRow`, which left 1,024 rows without the fix.

**Cost.** One scan from the start after each new connection.

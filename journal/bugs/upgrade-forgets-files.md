# The upgrade forgot a stream's recent files at random

Status: fixed

**Found by** the tester of the operator's tools (the script operator/07).

**How it showed.** In a stream with over 1,024 files, a `send` that was repeated across the upgrade delivered some of its last 20 twice.

**Cause.** Uploads entered the stream's trail in the order of their random IDs, among those that were removed, and the trail drops its oldest. Format 1's files got their places in that order too.

**Fix.** Format 1's files are sorted by the time of their last chunk, by way of a table that the upgrade empties. A file that leaves the trail while it is among the stream's last 1,024 is spared until it no longer is.
That also covers stores that fde07fa has upgraded, and removed uploads in ordinary use. What fde07fa has already forgotten stays so.

**Test.** `TestAnUpgradeKeepsAStreamsLastFilesForAsLongAsTheyAreItsLast`.

**Cost.** One more round trip for every eighth file of a stream that has had over 1,024.

**Wrong guess.** Putting a recent file back at the trail's end needs no new row, but can turn the whole trail over for each page that goes.

# Over eight files of one `send` arrived in any order

Status: fixed

**Found by** the review of the changelog (K57).

**Cause.** Small files travelled 64 at once, for speed.

**Fix.** `send` uploads one file at a time.

**Test.** The case "many files arrive in order" of `TestSourceIsToldTheTruth`, which used to sort what arrived. Without the sorting it fails on fde07fa.

**Not built.** Holding back each file's last chunk would overlap the handshakes, but an empty file has no chunk to hold, and the gain is speed.

**Cost.** A circuit and its round trips for each file, as in faa8cd6. [The earlier measurement](../source-commands.md#many-small-files) gave 20 s against 1.5 s for 200 small files. It was not repeated.

# Documents contradicted each other

Status: fixed. Where the code breaks the stronger statement, that bug stays open under its own name.

**Found by** the model that listed the promises, in sixteen places (X1 to X16).

**Cause.** An exception was added to one page after a failing run, and the other pages and the Go doc kept the old promise.

**Fix.** Most were settled with the bugs behind them. All sixteen were then read again side by side.

| Place | Outcome | Still open |
| --- | --- | --- |
| X1, bytes while the exit lives | The pages agree, and the promises name the exception. | [entries-run-out](entries-run-out.md) |
| X2 and X4, retries from over 1,024 back | The page on databases now says that a reply which is still held keeps its key. | [old-retry-counts-as-new](../naming-replies.md) |
| X3, once after a restore | All say that a message may come again, under the same `id`. | databases-skip |
| X5, a repeated `send` | Both name the two exceptions. | [send-repeats](send-repeats.md) |
| X6, clean ends and repeated replies | Windows is mended. The inbox's page now mentions the warning. | [replies-repeat](../naming-replies.md) |
| X7, X8, X10, X12 and X16 | They agree. | |
| X9, a dial's limits | SOCKS reply 6 now says which wait takes a minute. | |
| X11, a cheat's gain | Both say twice for a relay that stalls. | [cheats-gain](cheats-gain.md) |
| X13, an exit ends no stream | One exit of several cannot. The promises and the threat model now say what two can, or the only one. | |
| X14, a dead exit | Both tell a stream from a plain connection. | [dead-exit-hangs-minutes](dead-exit-hangs-minutes.md) |
| X15, one epoch's weights | Both are true: each draw uses the weights in force, and serves for longer. | |

Two more turned up. The directory's page said that no liars can steer anything, though they have a say in the seed of stand-ins ([steering-remains](steering-remains.md)).
The promises said that a claim wins nothing, though it can at a founding without witnesses ([cheats-gain](cheats-gain.md)). Both now name the exception, which mends neither bug.

**Test.** None compares meanings. `TestLinksLeadToFilesAndHeadings` and `TestThePromisesNameTestsThatExist` check the references.

**Cost.** None.

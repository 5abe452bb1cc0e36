# After a repeated `send`, a loss pointed to the wrong file

Status: fixed

**Found by** the tester of the clients, a model, on the real programs. fde07fa shows it too.

**How it showed.** A `send` of first.pdf was killed once the inbox had it. second.pdf was sent, and the first command was repeated. A restore lost second.pdf, and the source was told of "the last file", which to it was first.pdf.

**Cause.** A loss counts files in the order in which the inbox saved them, and a source sees only the order of its receipts. Overlapping uploads can differ in the same way.

**Fix.** The state keeps the span of places whose receipts came out of order. A loss that begins inside it sets `EarlierFiles`, so the source is told that earlier ones may be gone too.

**Cost.** The state has 16 more bytes, and is at format 6. One span covers all such files, so the warning can be wider than it need be. It still does not name the file.

**Test.** `TestALossDoesNotNameTheLastFileIfReceiptsCameInAnotherOrder` fails without the fix.

# The inbox said that a source had a reply that it never got

Status: fixed

**Found by** the tester of the service's API (the script service/01).

**How it showed.** After `withdraw`, a file that was never downloaded became `taken`, and so did a text of which the source saw only that it was deleted. `list` counted both as received.

**Cause.** A deleted reply has no record, so it was judged by the stream's `Kept`, which also passes a file's name and word of a deletion.

**Fix.** One row for each stream lists, as runs of numbers, where `Kept` misleads. `taken` and the new `replies_received`, which `list` shows, allow for it. `replies_taken` and the `taken` event stay a place in the order, since services compare them with `replies`.

**Tests.** `TestAReplyIsTakenOnlyIfItsSourceConfirmedItBeforeItWasDeleted`, `TestAnyNumberOfUntakenRunsLeavesTheOthersTaken`.

**Cost.** A row is written for each file reply, and for each deletion of an untaken reply. Beyond 1,024 separate runs the oldest merge, so a very old deleted reply can show as not taken.
Nothing records what became of replies that an earlier release deleted.

**Found by the fix's tester.** After an upgrade from fde07fa, `replies_received` counted a held file that the source had never fetched. The first start now reads through the held replies and lists such files, and a row marks that work until it is done (`TestAFileOfFormat3IsReceivedOnlyOnceItIsFetched`).

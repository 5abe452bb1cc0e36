# On a full inbox the example messenger reordered letters, and stopped

Status: fixed

**Found by** the service's tester (the script service/12).

**Causes.** A batch let a short letter overtake one that was refused, which is mended in the store. And a letter needs room as a reply before it can be deleted, so the service was stuck for good.

**Fix.** When the inbox is full, the service moves letters to a synced file, deletes them and the replies that were taken, and forwards the file in order before anything else.
A reserve for replies would not do, since a letter can be larger than any share of a small store.

**Test.** `TestLettersLeaveAFullInboxInOrder` fails on fde07fa, where the short letters overtake and the service ends.

**Cost.** While the inbox is full, letters are in a plain file, which the inbox's capacity does not bound.

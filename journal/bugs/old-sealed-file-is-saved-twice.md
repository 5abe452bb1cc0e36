# A sealed file that an earlier release saved could get a second ID and a second copy

Status: fixed

**Found by** the tester of the source's side, a model.

**How it showed.** 81d37841 saves a reporter's sealed file, a restore takes that reply, and the reporter posts it again. The upgraded source rightly marks it `seen`. But the page, like any call for all replies, lists it under a second ID and saves a second copy.

**Cause.** That release handed the file over under the inbox's ID for its envelope, and the new envelope has another. The source knows the repeat by its signed print, but `bookNumbered` did not link that print to the first ID. So the ID, and with it the copy's name, was made from the print.

**Fix.** The earlier conversation keeps all the prints of a reply under its number, so the conversion leads each to the print under which the reply was handed over. A text had the same fault, and is mended with it.
A print is only the second half of an ID, which is enough for the code and for the copy's name. The first half is that of the first ID which this release gives the reply, and the book keeps it.
So the ID never changes after the upgrade. If the first envelope was lost before the upgrade, the first half differs from the one that the earlier release gave, as that release said it would.

**Rejected.** Making every sealed ID from its print would need no stored half, but would change the ID of each reply that an app already has.

**Test.** `TestASealedReplyOfAnEarlierReleaseKeepsItsNameAndItsOneCopy`, on what the fifth and sixth releases wrote.

**Cost.** The book has up to four more entries of 17 bytes for each sealed reply of an earlier release.

# A sealed file that an earlier release saved can get a second ID and a second copy

Status: open

**Found by** the tester of the source's side, a model.

**How it shows.** 81d37841 saves a reporter's sealed file, a restore takes that reply, and the reporter posts it again. The upgraded source rightly marks it `seen`. But the page, like any call for all replies, lists it under a second ID and saves a second copy (`TestKnownBugOldSealedFileIsSavedTwice`).

**Cause.** That release handed the file over under the inbox's ID for its envelope, and the new envelope has another. The source knows the repeat by its signed print, but `bookNumbered` does not link that print to the first ID. So the ID, and with it the copy's name, is made from the print.

**Left to try.** The earlier conversation keeps both prints under the reply's number, so the conversion could link them. A print is only the end of an ID, which may be enough to find the first copy but not to give the whole ID again.

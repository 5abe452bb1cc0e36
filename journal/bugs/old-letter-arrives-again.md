# A letter that an earlier release has finished can be saved once more

Status: open

**How it shows.** The fifth or sixth release finishes a letter under a key, and this release is given the same letter and key. The inbox saves a sealed letter once more. It does the same with an unsealed text that the service had deleted before the inbox's upgrade (`TestKnownBugOldLetterArrivesAgain`).
A reporter is shown the sealed letter once, and the unsealed text has its first `id`, which is all that those releases promised (`TestAFinishedLetterOfAnEarlierReleaseIsKnownToItsReaders`).

**Cause.** Those releases named a sealed part after its random envelope, and their inboxes forgot a text's name with the text. A finished `send` left no record at the source.

**What no program can tell.** In one history the sixth release seals "yes" under the key A, and in the other under B. The service deletes it. Only hashes of a random envelope differ, and nobody has that any more.
A send of "yes" under A must then deliver nothing in the first history, and must deliver in the second. The same holds for an unsealed text that 1,024 others have followed.

**Found by** the model that built [keys for letters](../keys-for-letters.md).

**Not built.** For an unsealed text among the last 1,024, the inbox still has the hashes of its place and the one before, so a source could test its text against those. They would have to leave the inbox, although they confirm guesses at deleted texts.
Each send of a converted conversation would also fetch them, and hash its text 1,024 times. The service knows such a repeat by its `id` already.

**Rejected.** We could stop every letter until its caller says that it is new. But a key already says so, and nothing hints at a repeat.

**The two histories, checked** by the second reader of the replaced tests, a model. They hold for a sealed letter, whose envelope the source cannot open, and for an unsealed text that 1,024 others have followed.
They do not hold for an unsealed text among the last 1,024, which is the test's case "deleted". The hash of its place covers its name, and so its key. The store therefore differs between A and B, and the source has all that it needs to tell which.
"Not built" gives a cost, and no likeness. So the README lists that part under "Lost data and wrong answers".

# A file that the page has saved stays "waiting for the source"

Status: fixed

**Found by** the tester of the fixes to replies, a model.

**How it showed.** The source saved a file while a reply was unread, and ended the program. The next run showed the file with its path, and the reporter never saw it as received.

**Cause.** Only the call that had saved a file could confirm it, and that one was still waiting for the replies to be seen.

**Fix.** `Receive` asks through `ReceiveOptions.HasFile` whether an interrupted call has saved a file, and the page answers from its labels. To fetch again would have saved files that the source has not asked for.

**Test.** `TestAFileThatAnEarlierRunSavedIsReceivedOnceItIsSeen`.

**Cost.** One more option. The conversation has no record of that file's signature, so it would not know a later copy of it as one.

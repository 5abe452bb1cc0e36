# A cut or a reload in mid-send lost an answer's file, or doubled it

Status: fixed

**Found by** a model that tested the reporters' page in a browser.

**How it showed.** A reload during a large file left the source with the text alone, and nothing said so. If the inbox died after saving a file, it showed as a nameless reply, and attaching it again sent it twice. A corrected text went out beside the first, under the promise that nothing could double.

**Cause.** The page sent each part by a call of its own, which a reload ended, and it alone knew the keys. The note with a file's name was written after the file.

**Fix.** The page passes the whole answer to the program in one call, and nothing leaves until that has all of it. The program then goes on without the page, and keeps what is left, with its key, for the next page. The files' notes go first, so a file always has its name, and one that the program's end has cut off is shown as not saved. The page asks before it sends a changed text after a failure.

**Cost.** All of an answer's files are on the reporter's disk at once while it leaves, and the text waits for that. Sending files reads the stream once more. A text that had not left when the program ended is not kept.

**Tests.** `TestAnAnswerOutlastsAReload`, `TestAnAnswerThatAReloadCutsOffSendsNothingAndComesBack`, `TestAFileWhoseReceiptIsLostKeepsItsNameAndArrivesOnce`, `TestAFileThatTheProgramsEndCutsOffIsShownAsNotSaved` and `TestThePageAsksBeforeItSendsASecondVersion`.

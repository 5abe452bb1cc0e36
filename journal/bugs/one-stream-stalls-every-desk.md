# One source's files kept every page from listing new tips

Status: fixed

**Found by** a model that tested a newsroom's work, and a model that tested guards and bad input.

**How it showed.** With 300 small files and a round trip of 40 ms, another source's tip stayed unlisted for 36 s and a note hung as long, at every change of that stream. Two files of one name were both downloaded whole each time.

**Cause.** A look read each changed stream from its start to its end, under the lock that notes need, and kept nothing of single files.

**Fix.** [Large streams take turns](../reporters-page.md#large-streams), and the index keeps what it has learnt of each of their messages. Notes wait for no stream. Files are compared only if their sizes agree, and by the list and the page only up to 256 KiB.

**Cost.** The index holds about 400 bytes for each message of a stream with more than 16. The page shows a larger file's repeat again, with a word that it may be one, while `reporter read` and `save` still compare.

**Tests.** `TestALongStreamKeepsNoNewTipWaiting`, `TestAFilesHeadIsFetchedOnlyOnce` and `TestAnIndexThatReadsOnAgreesWithAFreshOne`.

**Found by the tester of that fix,** a model. By reading, more than four slow streams that kept failing could take every turn, so that a list never ended. Those now go last, and count as tried (`TestStreamsThatKeepFailingTakeNoOthersTurn`).

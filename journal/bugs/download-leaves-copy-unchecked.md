# `DownloadFile` did not check a copy that it could have, and `Download` did not sync one that it could not

Status: fixed

**Found by** the model that tried the fix of [spoilt-download](spoilt-download.md), from reading.

**How it showed.** With the file gone from the inbox, `DownloadFile` returned nil for a spoilt file of full length that had no mark, although the ID held a digest. `Download` told the app to keep an unchecked copy that it had not synced.

**Cause.** `DownloadFile` opened its file only for writing, and took every `ErrUnchecked` for success. `Download` synced only before it returned nil.

**Fix.** `DownloadFile` reads the file. One that does not match gives `ErrRemoved` and stays, since its user may have edited it. `Download` syncs before `ErrUnchecked`.
That sync alone would have given a spoilt part of `replies --into` its final name, so a part now takes that only once this run has written its end, or a digest has confirmed it.

**Tests.** `TestADownloadOfAFileThatIsGoneConfirmsOnlyWhatItHasChecked` and `TestASyncAloneGivesNoPartItsFinalName`.

**A loop that followed.** A program that follows the third release's manual repeats `Download` after any error but `ErrRemoved` and `ErrInboxLost`, so `ErrUnchecked` kept it calling for ever. We first accepted that, since nil might be false and `ErrRemoved` may make it delete its copy.
But the inbox knows whether the file was taken, and a source says so only after its last sync. So an unchecked copy of a taken file gives nil, which relies on the app using one destination for each file. For any other, no download was ever confirmed, and `ErrUnchecked` comes together with the cause that ends the loop.
The test is `TestARepeatOfAFinishedDownloadSucceedsThoughItCannotBeChecked`.

**Second fix.** A file that is open only for writing is now opened again and compared, before the inbox's word or the file's start is trusted. The test is `TestAWrongCopyThatIsOpenOnlyForWritingDoesNotPassForTheFile`.

**Third fix.** A source's file that the service has sent on has no digest, and an app's own kind of destination may be unreadable. Other content in such a destination still passed for the file, or for its start.
A start now counts only by the digest, or by the library's own record of a part, and any other is fetched again. The mark of `DownloadFile` holds the reply's ID, so that it goes on with its own part, and with no other file's.
The tests are `TestWhatCannotBeCheckedIsFetchedAgain` and `TestDownloadFileGoesOnOnlyFromItsOwnPartWithoutADigest`.
The tester of that fix, a model, crashed `DownloadFile` as it overwrote other content of the full length, and the mixture later passed. It now cuts such content off where it first differs (`TestAHalfOverwrittenFileDoesNotPassForWhole`).

**Cost.** A repeated `Download` that cannot check its destination starts from the beginning.

**Fourth fix.** The store reads a source's file through as it is sent on, and gives the reply a digest. One that it cannot read goes without, as before.
The digest cannot replace the reply's origin, by which a key knows a repeat under another ref. It lies in two fields that earlier releases skip, so the store's format stays, and a leader of such a release at most drops it.
`TestOtherContentDoesNotPassForAFileThatWasSentOn` failed before, and `TestAnAttachmentIsSentOnWithItsDigestInEachDatabase` covers several shards.
The call that sends a file on now waits for that read, and so do the replies that share its commit. Each shard remembers up to 256 digests, so a file for many streams is mostly read once.

**Fifth fix.** A destination that has `Read` but no `ReadAt` counted as unreadable, although every destination can seek. It is now checked too. `TestADestinationWithoutReadAtIsCheckedByRead` failed before.

**What stayed.** Once a file had been taken and deleted, a destination of just its length passed for it if that could not be read, or if the file had no digest. In 9d766c14 that case gave `ErrUnchecked` too, and within 80 s under faults an app was told that its whole file was removed.

**Last fix,** which replaces the others and their tests. No app brings a destination any more. `DownloadFile` writes a hidden part of its own, names it once it is whole, and refuses a path that is taken. So there is nothing to check.
The tests are `TestNoOtherContentPassesForADownloadOrIsOverwritten` and `TestAnInterruptedDownloadHasNoNameAndGoesOnOnlyFromItsOwnPart`.

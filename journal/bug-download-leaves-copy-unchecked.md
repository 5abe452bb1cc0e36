# `DownloadFile` did not check a copy that it could have, and `Download` did not sync one that it could not

Status: fixed

**Found by** the model that tried the fix of [spoilt-download](bug-spoilt-download.md), from reading.

**How it showed.** With the file gone from the inbox, `DownloadFile` returned nil for a spoilt file of full length that had no mark, although the ID held a digest. `Download` told the app to keep an unchecked copy that it had not synced.

**Cause.** `DownloadFile` opened its file only for writing, and took every `ErrUnchecked` for success. `Download` synced only before it returned nil.

**Fix.** `DownloadFile` reads the file. One that does not match gives `ErrRemoved` and stays, since its user may have edited it. `Download` syncs before `ErrUnchecked`.
That sync alone would have given a spoilt part of `replies --into` its final name, so a part now takes that only once this run has written its end, or a digest has confirmed it.

**Tests.** `TestADownloadOfAFileThatIsGoneConfirmsOnlyWhatItHasChecked` and `TestASyncAloneGivesNoPartItsFinalName`.

**A loop that followed.** A program that follows the third release's manual repeats `Download` after any error but `ErrRemoved` and `ErrInboxLost`, so `ErrUnchecked` kept it calling for ever. We first accepted that, since nil might be false and `ErrRemoved` may make it delete its copy.
But the inbox knows whether the file was taken, and a source says so only after its last sync. So an unchecked copy of a taken file gave nil, which relied on the app using one destination for each file. For any other, no download was ever confirmed, and `ErrUnchecked` comes together with the cause that ends the loop.

**Second fix.** A file that is open only for writing is now opened again and compared, before the inbox's word or the file's start is trusted. The test is `TestAWrongCopyThatIsOpenOnlyForWritingDoesNotPassForTheFile`.

**Third fix.** A source's file that the service has sent on has no digest, and an app's own kind of destination may be unreadable. Other content in such a destination still passed for the file, or for its start.
One rule replaces the cases: nil rests only on bytes that this call wrote, on the digest, or on the library's own record of a part. Any other start is fetched again, and any other copy of a file that is gone gives `ErrUnchecked`, taken or not.
The mark of `DownloadFile` now holds the reply's ID, so that it still goes on with its own part, and with no other file's.
The tests are `TestWhatCannotBeCheckedNeverPassesForTheFile`, `TestDownloadFileGoesOnOnlyFromItsOwnPartWithoutADigest` and `TestARepeatOfAFinishedDownloadSucceedsOnlyIfItCanBeChecked`.

**Cost.** A repeated `Download` that cannot check its destination starts from the beginning. An app that repeats a finished download of that kind after the file's deletion gets `ErrUnchecked`, and must keep its copy.
A digest for the files that are sent on would spare most of that. The store would have to read each one through before it answers, and that was not built.

# Deleting many sources took unread tips and files that no row had shown

Status: fixed

**Found by** a model that tested the reporters' page in a browser.

**How it showed.** A source sent a real tip with a file, and then "test". A search for that word selected it among junk, and the dialog asked only "Delete 2 sources?". A search for "ad" also found a source called Gentle Ladder.

**Cause.** A row showed only the latest text, and the dialog only a count of sources.

**Fix.** Rows count their files. The dialog counts the tips and the files, and names every source that is unread or taken, those with files and many tips first. A search finds a name only by whole words. Banning many spares a source who has written since, as deleting does.

**Cost.** The first list after the upgrade reads every stream again. A ban of the open source goes by no mark, since a source who never stops writing could not be banned otherwise.

**Tests.** `TestDeletingManyCountsWhatTheRowsDoNotShow` and `TestASearchFindsOldTextsAndOtherSpellings`.

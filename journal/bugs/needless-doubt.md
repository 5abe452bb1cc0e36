# After a restore, a source can be warned that earlier messages may be gone when none is

Status: fixed

**Found by** a black-box run with `--postgres` and `--hang-ups` (seed 66008), in 1 of the 64 losses that it told.

**How it showed.** A source began a download after its 34th receipt, and had five more receipts before the inbox was restored. The download ended on the restored store, which was then restored again.
The backup held all 39 messages. The source was rightly told of a restore, but with `EarlierMessages` set. Nothing was lost, and no loss was hidden.

**Cause.** A transfer shows the marks that its stream had when it began. The mark that it gets back covers the later messages too, but by their count alone, so they could be those of another copy of the state.
`State.join` notes that doubt, which lasts until the stream's own connection has shown both marks to one store. If a restore takes the transfer's mark first, the source cannot tell, and warns.
The record holds no marks, so this cause comes from repeating its order of events in a test.

**Wrong guess.** We first blamed a receipt that was still awaited, for which the warning is documented. The test awaits none.

**Not taken.** Without the doubt, another copy's loss could hide, as in `TestAFileInARestoredStoreHidesNoUnlistedOne`. Showing the stream's present marks in each of a transfer's hellos would cover this run, but no receipt that comes while the transfer stays connected.

**Fix.** Each mark comes with [the marks that saved its last message and file](../last-saves.md). A store that knows those of one kind holds all of that kind, so the source doubts none of it.
[Some doubt remains](loss-casts-doubt-on-the-rest.md) where something really is lost.

**Tests.** `TestADownloadsLostMarkCastsNoDoubtOnMessages` and `TestWhatAStoreStillHoldsIsNotDoubted`.

**Cost.** A stream's state goes to version 9. The store reads one more row in each transaction for a source, and writes it with most marks of a stream that has replies or files.

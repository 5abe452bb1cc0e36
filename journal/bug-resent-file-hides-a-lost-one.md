# A file that was sent again under its key hid the loss of another

Status: partly fixed

**Found by** the tester of the core, a model, on the real programs. fde07fa shows it too.

**How it showed.** Tuesday's backup held `draft` and `photo`. After a restore of Monday's, the app saved `minutes`, and `photo` again under its key. Then Tuesday's was restored, and the app was never told that `minutes` was gone.

**Cause.** A file's position is its place and its ID, and a key always gives the same ID. So unlike a message's position, it does not stand for what came before it.

**Fix.** The source already kept the fingerprints of its last 96 files. Its stream's hello now carries them, and the inbox looks for each among the stream's finished uploads, in any place.
A refusal says which it lacks. The source drops those, so that it is told once, and sets `EarlierFiles` unless `Files` covers them. No stored format changes, and earlier releases skip the additions.

**Not taken.** To check the first file after each loss misses a first file that is itself sent again, and a source that met no loss. Chained positions would need a new state, and an earlier inbox looks a file up by the position's hash.

**Test.** `TestAFileThatIsSentAgainHidesNoLostOne`.

**Cost.** From a stream's second file on, its hello has 395 bytes more, which an exit can see. For each such hello the inbox reads up to about 230 rows, in two more round trips on PostgreSQL.
A state from before the fix may be warned once more of a file that it was told had gone.

**What is left.** The loss goes untold if the last 96 files are all in both copies, the last in the same place (`TestKnownBugManyResentFilesHideALostOne`), or if either end is of an earlier release.
The source is not told which file is gone, only that one or more are.

**Found by the tester of this fix,** a model, and in fde07fa too. One file is enough if its content has changed under the same key, since a fingerprint covers only the ID (`TestKnownBugAnEditedFileHidesItsOwnLoss`).
And files that are sent again in another order are called lost although the restored store has them (`TestKnownBugResentFilesAreCalledLost`). Neither was tried in code.
A new ID for a file that is sent again would mend both, but a service would then act twice on it after any restore. The content could go into the fingerprint only with a second list in the state, since a refusal names the last file by its ID.
By reading, the tester also saw that every hello would be refused if an earlier release had dropped the record of a stream's last file. The last file now always counts as held. No test shows that.

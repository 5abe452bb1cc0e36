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

**Found by the tester of this fix,** a model, and in fde07fa too. One file was enough if its content had changed under the same key, since a fingerprint covered only the ID.
And files that were sent again in another order were called lost although the restored store had them, since the source counted by places.

**The second fix.** A finished upload's welcome has a seal of two bytes, a digest of the content under the store's secret, which the source mixes into the second half of the file's fingerprint.
A refusal also says in which place the inbox has found each file. The source counts as gone only the last files that were not found, and moves the others' fingerprints to their new places, so that a later loss of one is told.
No stored format changes. `TestAFileThatIsSentAgainHidesNoLostOne` has both cases, which were known-bug tests before, and `TestAFileThatWasFoundInAnotherPlaceIsToldWhenItIsLost` has the third restore.

**Its cost.** The hello has its 395 bytes from the first file on, and a refusal has 384 more. An edit goes unnoticed in 2 of 65,536 cases. The tests use a fixed stream and key, so that they cannot meet one by chance. The source itself knows a file by 16 bits and its place, where it had 32.
A file that was confirmed before this fix, or by an earlier inbox, has no seal, so the loss of its edit still goes untold.

**Not taken.** A fingerprint of the content's own hash needs no secret. But a state has the stream's secret and the last file's ID, so whoever seized it could confirm a guess at that file, which the manual rules out.
A second ring would also take the largest state past 4 kB. A new ID for a file that is sent again would have a service act twice on it after any restore.

By reading, the tester also saw that every hello would be refused if an earlier release had dropped the record of a stream's last file. The last file now always counts as held (`TestTheLastFileIsHeldEvenWithoutItsRecord`).

**Found by the tester of the second fix,** a model. A restored store had all of a source's files in another order, and the last in its place, so it refused nothing. A retry was then answered with another file's place, and erased that file's fingerprint, whose later loss went untold.
The two fingerprints now change places (`TestARetryInAnotherFilesPlaceHidesNoLossOfThatOne`). If the source has no fingerprint of the file that it retries, the other's is still erased.

**Left open from the same tester.** A state from fde07fa has no fingerprint of its earlier files. If a restore then brings later files back in another order, the source gets `EarlierFiles` although the inbox has them all (`TestKnownBugHeldFilesOfAnOldStateAreCalledLost`).
The oldest file with a fingerprint could vouch for those before it. But that one may itself have been sent again under its key, after other files. The two histories look alike, so the false alarm would become an untold loss.

**Brought by the second fix,** and found by the same tester. A store that starts empty draws another secret. So a file that was sent again to it had another seal, and was called lost when an earlier backup returned with that very file.
The seal's key is now derived from `store.key`, or from the identity while there is none, and outlasts the store (`TestAFileThatWasSentAgainToAnEmptyStoreIsFoundInTheBackup`).
The cost is that an inbox with the embedded store now reads `store.key` too. It does not start if that file is damaged. If the file is lost after a rotation, sources are told that files are lost which the store holds.

**Also left open.** The next tester, a model, had the app die before it noted a file, and retry that file after another restore. The state then has no place to which the displaced fingerprint could move, so it is erased, and that file's loss goes untold (`TestKnownBugARetryOfAnUnnotedFileHidesALostOne`). An empty place of the ring could take it. There was no time to try that.

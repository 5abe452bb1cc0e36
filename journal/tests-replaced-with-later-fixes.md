# The tests that changed with the fixes after 34ab2e24

A fault test may be replaced only by one as strict. So a model that had written none of the fixes read every change to a test, checker or simulator of 34ab2e24, and to the manual, up to 1b1b971a.
It judged by reading, and planted no faults. It ran only the tests that it changed, and one old test that is named below.

## Looser, and made strict again

| Test | What had gone | Now |
| --- | --- | --- |
| `TestASendKeepsItsTimeoutBesideACommandThatIsStuckInTheStateFolder` | The expected failure allowed 10 s, and this a minute. | It allows 10 s. The source's folder is in memory, so that only the lock makes it wait. |
| `TestAFullDiskHoldsNoCallAndNoStop` | 5 s had become a minute. | Each call has 5 s, counted in the write's own pauses. |
| `TestOneOfFivePeersWithALaterKeyStopsALoneInbox` | 6 s had become the rig's whole time, and the case with one key was gone. | It has 6 s, and `TestOneOfFivePeersStopsALoneInbox` is the old case. The lone inbox's folder is in memory. |
| `suite/Tokens` | It tried the forbidden calls only with a token for all streams, which is no longer the default. | It tries both kinds. |
| `TestWhatIsDeletedLeavesABoundedAmountThatIsCounted` | It left out the new rows for drops, and gave its keys serials, so nothing bounded keys without. | It bounds those rows. `TestNoKeyIsTakenTwiceHoweverOld` holds such keys to the manual's 40 bytes. |
| `TestKnownBugCutCopyLooksWhole` | Its successors dial early, and make no second write. | Its case is `TestACopyThatIsCutBetweenTwoWritesDoesNotLookWhole`. |

## The other expected failures that went or changed

Each old case is an ordinary test.

| Bug | The old case's test | Verdict |
| --- | --- | --- |
| bottleneck-ends-circuits | `TestABottleneckEndsNoCircuit` | The same body. The suite runs one seed, where the expected failure ran 26 and failed on 9. So `TestABottleneckEndsNoneOfHundredsOfCircuits` is the surer guard. |
| causes-misnamed | `TestAResetDuringALongOutageStillReadsAsAReset` | The same. Only its new case renews the deadline. |
| closed-call-takes-effect | `suite/LateDeletion` | Stricter, since the old message must also go. |
| delete-leaves-an-unfinished-text | `TestDeletingAStreamTakesAnUnfinishedText` | Stricter, with 20 s for a minute. |
| earlier-store-overwrites-a-new-one | `TestAnEarlierReleasesOtherStoreDoesNotWinWhileAPeerStarts` | The same faults and more checks. Both stores now have a first row, as real ones do. |
| first-start-on-two-releases | `TestAReplacementOnTheEarlierReleaseIsFilledOnlyByASnapshot` | Stricter, since it must be sent something. |
| old-copy-misses-restored-reply | `TestAnOldCopyOfAStateNoticesThatADeletedReplyIsBack` | Stricter. |
| old-folder-revives-a-token | `TestAnOldFolderRevivesNoToken` | The same, with a change of key and a token that must still work. |
| old-key-doubles | `TestAnOldRetryIsRefusedWithASerialAndRecognisedWithout` | Stricter, since a refusal no longer passes. |
| partial-restore-splits | `TestASecondRestoreOfOneBackupServesOnlyOnceItHasReachedEveryShard` | The same restores, on whole inboxes. |
| token-too-wide | `TestAReportersTokenChangesOnlyWhatIsSealedForItsReporter` | Stricter, for a token of this release. |
| reporters-shut-out, retention-late, slow-download-repeats-a-chunk, waits-under-overload | `TestAReporterPassesAMachineThatHasLostOneDatabase`, `TestAMisdatedMessageHoldsNoLaterOneBack`, `TestASlowDownloadThatMovesAgainKeepsItsChunk`, `TestPausesDoNotShedAllBulk` | The same bodies. |

## Ordinary tests that changed

| Test | Verdict |
| --- | --- |
| `TestPausedDownloadsBorrowFromCircuitsThatHaveNotCome` | Its order changed after it failed. The old order still fails, with none of 683 places left, because it opens downloads at an exit that would admit none, and an opening now takes 5 KiB. The new order holds the loans to the same limits. That an opening is free is no longer true, which [is recorded](bugs/paused-download-is-reset.md). |
| `TestAClosedClientEndsCleanlyOnlyWhatItsAppHasEnded`, `TestARestoreBringsBackWhicheverFilesAreLost`, `TestATokenNamesEveryPeerThatReportersCanReach`, `TestAStreamsFirstKeyAndFileAreRecognisedAfterAnyNumberOfOthers` | They or their forerunners demanded a bug, and now demand the new answer as exactly. |
| `TestALateCopyOfAFileIsNotSavedAgain`, `TestAnOldRetryIsWarnedOf`, `TestADownloadOfAFileThatIsGoneConfirmsOnlyWhatItHasChecked` | Each has another exact answer, and still allows no second copy or false success. The refusal of an unknown late file has moved to the store's tests. |
| The two tests of `countServed` | They went with that count. Their cases are in `TestARestoreBeginsInEveryGroupOrInNone`, and the refill also runs on whole inboxes. |
| `TestAFailedEarlyDialSaysWhetherItsBytesMayHaveArrived` | The same faults and checks, on a consensus that lasts. Its author inferred the cause of its one failure, whose output was not kept. |
| `TestPeakMemoryWith6000Relays` | Stricter, with eight threads for two. [A stall can still take it past its limit](bugs/stalled-upload-takes-memory.md). |
| `TestAnEndDuringALongOutageIsNotCalledASilentExit` | It demanded that an exit forget a reset within 40 s. Its exit now restarts, and the check is the same. The old case is in `TestAResetDuringALongOutageStillReadsAsAReset`, with the truer answer. |
| `testForget` | The same steps and checks. A second `send` now keeps the state folder in use, since the first may end as its conversation is erased. |
| `TestAStandbyThatTurnsFsyncOffConfirmsNothing` | Stricter, since it no longer prompts the check. |
| The manual's dump, and the black box's lost database | They delete `database.count`, as the manual now says. The black box does so only for the inbox that is meant to begin anew, and its checker is unchanged. |
| `TestTheStoreAgreesWithAPlainModel`, `wantOldReplies` | They pass over only a new table of bounded size and a new field, which other tests check. |
| The replicas' simulation | Its slow line is off unless a test sets it, and draws nothing, so seeds keep their faults. |

The other changes add checks, move code, or follow a new signature.

## Promises that are weaker

- A stream without files left at most about 800 kB. It now leaves 40 bytes more for each old key without a `serial`, [so that no reply doubles](bugs/old-key-doubles.md).
- `Client.Close` ended open connections cleanly. It now resets them, [so that no part looks whole](bugs/cut-copy-looks-whole.md).
- While both of a client's links are crowded, [an entry that stalls a circuit keeps it for 100 s or more](bugs/bottleneck-ends-circuits.md).
- On PostgreSQL, [a process that reaches no standby gives no receipts](bugs/standby-without-fsync.md), and [one that is down can hold up a start](bugs/old-primary-is-served.md).

Each is a fix's recorded cost. No row of the manual's list of promises was weakened.

## What still shows without a line in the known issues

Every bug whose status is open or partly fixed has its line. These are called fixed, though their own files say that a part remains.

- [invitation-works-once](bugs/invitation-works-once.md): an invitation is still refused if an earlier release has passed its key.
- [paused-download-is-reset](bugs/paused-download-is-reset.md): a download that needs a second step at a spent exit could still be reset, which has since been fixed.

Neither had a line before. Two more were found: token-too-wide has its line again, and the rest of records-lock-outlasts-timeout was mended.

Each argument that a rest cannot be mended has its verdict in its bug's file.

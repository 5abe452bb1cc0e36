# The tests that changed after 67f89e29

A fault test may be replaced only by one as strict. A model that wrote none of the changes read every change to an existing test, rig, model, checker or bench script, up to 5e468f09.
No change hid a new fault. No storm's limits, timing or seeds changed.

## Checked less than was needed, and now tightened

All six pass. The last two tests are themselves newer than 67f89e29.

| Test | What could pass | Now |
| --- | --- | --- |
| `TestARestoreBringsBackWhicheverFilesAreLost` | With the settings lost, the backup's token as well as the extended one. | Only the extended one passes. |
| `TestAnEnvelopeWhoseReplyIsGoneIsOpenedOrRemoved` | Any number of notices that the inbox went back, even after a mere withdrawal. | One is allowed, and only after a restore. |
| The gossip tests' `tellOfAMove` | A machine that needs two tellers for its own store's later map or roster. | A second tells only a machine that has its first map. |
| `TestAResumptionThatStopsMidwayHoldsEveryShardOrNone` | A fault under one hold for all shards, which the old test had used. | It tries that too, with each shard failing. |
| `TestAFolderIsAnchoredWithoutStatx` | An `inbox init` that needs `statx`, since it had come to try an authority's instead. | It tries both. |
| `TestANodeDoesNotTakeItsOwnPauseForItsPeersSilence` | A fault in a pause before the cell leaves. The case that replaced it also failed in 38 of 100 runs, since bulk leaves at a shared wake-up, which 10 ms can miss. | The first case is back, and the others wait until the cell has left. It passed 500 runs with the same limits. |

## Weaker, and the old form fails

- **`TestEachLossIsExactAndNothingArrivesTwice` lets some files be unchecked.** The old check fails in seeds 61 and 565 of 600, both at 67f89e29 and now, so the check changed and the product did not.
  An earlier release had been told that a file was gone, and a later backup brought it back before the upgrade. That falls under [a rule](unchecked-after-an-upgrade.md) which is older than the change: the state's marks cover more than it has receipts for.
  The excuse is bounded by the count of such files, ends with the first list, and applies in none of the 24 usual seeds. It checks no numbers, and in seed 565 the source hears of an unchecked file 4, although it sent only three and the one in question is there.
- **Seed 554 of that test still fails,** as at 67f89e29. Messages 6 to 8 are gone, and are called unchecked where the model wants them lost. To see it, run `go test ./inbox -run TestEachLossIsExact/seed_554 -stories 600`.
- **`TestStayersBelieveAnEmptyLeaverAboutTheirOwnMove` starts the newcomer,** which its known-bug form did not. That form still fails, but it asked too much: one stayer has an old disk, and [must wait](../docs/replicas.md) for the third seat, to which that rig brings no gossip.
  The new form allows 5 s where the old allowed a minute, and fails at 67f89e29.
- **`TestAThirdThatReturnsAfterACutHoldsTwoThatWentBackWithTheirMemory` had a case with one lost write for a while.** That went with the fix that needed a second sync. It is [an open bug](bugs/every-copy-is-gone.md), which `TestKnownBugEveryCopyIsGoneButARestartedThirds` shows.

## Following a change of behaviour that the docs state

| Behaviour | Tests |
| --- | --- |
| An earlier release's text is [unchecked wherever "lost" could be false](bugs/upgrade-hides-loss.md). The lists are still compared exactly. | `TestAConvertedStateMissesNoLossBeyondItsRecentList`, `TestALossFromWithinALeapIsUnchecked`, `TestARestoreBeyondWhatWasEverListedLeavesAllUnchecked`, and three in `upgrade_losses_test.go` |
| A source is [told that the inbox went back](bugs/old-copy-untold.md). | `TestASourceAcrossARestore`, which demands the notice |
| [A repeat reaches no new reporter](bugs/new-reporter-doubles-a-letter.md). | `TestASendIsNewForNewReportersOnlyUnderANewKey`, `TestAReportersCommandsTellTheTruthAndLoseNothing` |
| [A loss names nothing that is sent again](bugs/loss-names-a-queued-letter.md). | `TestALossIsShownUntilItIsAcknowledged` |
| Nothing leaves under an overdue masthead unasked. | `TestAnOperatorCannotForgeOrLongHideAMasthead`, which demands the refusal first |
| [A withdrawn key is spent](bugs/withdrawn-reply-is-sent.md). | `suite/WithdrawalByKey` |
| [An unsealed reply needs every tip's proof](bugs/token-reaches-the-unsealed.md). | `TestWhatCannotBeReadKeepsAReporterFromDeletingNothingElse` |
| [A leaver's notes stay](bugs/leavers-notes-vanish.md), and [a tip below the window is unread](bugs/tip-below-the-window-is-deleted.md). | `TestAHandOverOpensWhatIsThereForOneColleague`, `TestAReporterWorksByKeyboard` |
| [Any copy of an earlier release's store is held](bugs/every-copy-is-gone.md), so unpacked fixtures are anchored first. | The upgrade tests. Only `TestAnUpgradeHoldsOnlyACopyOfAnEarlierReleasesStore` now shows that an original without an anchor is not held, on a store that this release wrote. |
| [Counts hold a store that has gone back](whose-store.md) before a mark can. | `TestASourcesMarkHoldsReplicasThatHaveAllGoneBack` removes them, and so still tries the mark. |
| [Lines replace portions](bugs/overload-never-drains.md). | `TestABacklogIsCutIntoPortions` and `TestALineKeepsAShardBusyAndItsQueueShort` replace `portion_test.go`. |

## As strict, or stricter

- The black box's growth rule has lost its exception for a weight that was zero. `bench/bugs/run` now fails if a known bug does not show, and the README itself must list each one.
- Four more known-bug tests became ordinary, and demand no less: `TestAnEarlierReleasesCopyWithoutItsTimesIsHeld`, `TestATextThatARivalStoreHasInAnEarlyPlaceIsNotCalledLost`, `TestAReturningDiskKeepsALastWriteThatASnapshotLost` and `TestAnEmptyReplicaThatGoesBackPastAPowerCutCausesNoHold`. `TestKnownBugNeedlessHold` now shows the case that is left.
- `TestOnlyAnEnvelopesReaderCanProveIt`, `TestARotationErasesWhatKilledOnesLeft` and the manual's tests of a spare folder and of replicas demand more.
- `TestUploadsUnderWayHideNoLostFile` holds its redial until the uploads end, where it slept for 2 s.
  Since 39660706 it also waits for the uploads' welcomes before its backup, where it waited for their connections. A second reader, a model that wrote neither, finds it as strict: no assertion has changed, and the bug needs uploads whose marks the backup has, which is now certain.
  With an upload's marks made to replace all of its stream's, it fails in 20 of 20 runs. A welcome that the restore takes is left to `TestEveryFileThatWasCalledSavedIsThereOrToldLost`.
- The simulators, the model of moves, the other rigs and the additions' patches only gained faults, mutants or fields, or follow a changed signature or format.

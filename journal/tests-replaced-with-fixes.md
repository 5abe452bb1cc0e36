# The tests that changed with the fixes after cc7f4c5d

A fault test may be replaced only by one as strict. A model that had written none of the changes read each test that differs from cc7f4c5d.
It found no limit, timing, workload or seed eased. The verdicts come from reading, and no fault was planted.

## Tests that demanded a bug

| Test | What it demanded | What it demands now |
| --- | --- | --- |
| `testRepliesComeOnce`, `testFileSavedLongAgo` | Doubt about a message that remained | That nothing is called gone. The first also loses a real message, so its last part still follows a loss. |
| The longest row of `TestAFileThatIsSentAgainHidesNoLostOne` | Doubt about messages too | `…BeyondTheList` has the same two copies, and wants doubt about files alone. |
| `TestSealedNewsroom` | "Not sent" for a reply that the source had | "Saved" for that, and "not sent" for one that was withdrawn unread |
| `TestSealedRepeatsAreShownOnceAcrossARestore` | A notice of a copy, for a reply that was posted again | No repeat, and all three texts with `All` |
| `TestReplicasCallARepeatSavedOnlyIfOneCanReadIt` | An unknown outcome | One file, whose content it reads back |
| `TestADamagedMessageHoldsUpOnlyItsStream…`, now `…HoldsUpNoOther…` | That later messages wait | That they come, and that reads and the backup still name the damage |
| `TestAShortFileOfPiecesIsRefused…`, now `…FailsOnlyWhatItHasLost` | A refused start | The same reads as after lengthening it by hand. An empty file and a replica's are still refused. |
| `TestACommitMakesOneSync`, now `TestACommitSyncsItsLogAndTheWitness` | One sync | Two, with the same 60 to spare |
| `TestAWrongListChangesNoEmptyDatabase` | That an emptied database opens | A refusal first, and the same opening after the operator's step |
| `TestFolder`, `TestALossDuringAWaitIsToldOnce`, `TestTheManualsBackupOfAnEmptyStoreSparesTheLast`, and the black box's lost store | That a lost store begins anew unasked | The same outcomes, after the operator's step. The first also wants the refusal before it. |
| `TestAPeerThatNeverBeginsCannotMakeAStreamKeepMore` | That a stream gives up its copy after 64 cells | The same bound, with writes that wait, and no cell held once the peer has begun |
| `testLostTextWithoutAReceipt` | "Send again" for a text that an unfinished send brings | That it is named, and left to that send. The inbox must hold the same. |
| `TestALossThatACommandWasToldEndsSaved` | "Unsure" | "Lost", and "saved" for a letter that remains |
| `TestForgettingSparesTheUsersOwnFile`, `TestAFileStreamsToDisk…` | That a stray file fails forgetting | Success. The first still finds the file whole, and wants its folder named. |

## Tests that only followed the code

| Test | Verdict |
| --- | --- |
| `TestTheLastWriteIsTornOrDamagedButNeverBoth` | It passes over the same slivers as before, and now wants every write witnessed. |
| `TestAWriteThatTheDiskDropped…` | It is stricter, since it no longer waits before the cut. |
| `TestAGoneStandbyThatReturnsTooLate…` | Its body moved to a helper, with the same steps and assertion. |
| The replicas' simulation | Its comparison of states leaves out those of another store. Only the new tests plant such a store, so the old seeds are judged as before. |
| `TestALossIsPassedOnlyIfAllOfItWasTold`, `TestASlowerCommandsLoss…` | They call `PassLoss` with the same assertions, and a new test holds `Advance` to its refusal. |
| `TestManyStepsOfChatRunAtOnce…` | The inbox has memory for one more page, and the test takes one more away. It still waits until less than a small page is left. |
| `TestAnInvitationOutlastsMail` | It reads the same mails from files, and more. |
| The tests of marks, tallies and the conversation's version | They gained the new fields, and the state's bound stays 4,000 bytes. |
| The expected failures of slow-bridge-is-kept, needless-doubt, reply-wakes-nobody, page-outlives-forget and paused-download-is-reset | Each is now an ordinary test, with the same steps and limits. |

The other changes add cases, or pass a new argument.
One test that came after cc7f4c5d went again with the fix that it tested, `TestStoresThatAnEarlierReleaseBeganAreToldApart`. What is left of [its bug](bugs/earlier-store-overwrites-a-new-one.md) has an expected failure.

## The first reader's own changes, and the last ones

A second model read these, and planted no fault either. It found one test eased, which is no fault test.

| Test | Verdict |
| --- | --- |
| `TestThreadsFollowTheReadersLoad` | Eased for busy machines: it counted two seconds' work as one period's, so a fiftieth of a core passed for a full one. Its first second is now unaided again, and it fails if a whole core brings no second thread. Only a process that gets less is helped. The thresholds have a test of their own. |
| `TestADamagedReadingOfTheClock…` | As strict. It flips one bit of the same value, four bytes further on. |
| `TestCommandsAcrossRestores` | The same assertions, after the manual's step for giving a store up. |
| `TestOnlyANewcomerMayStart…`, `TestTheAuthoritiesFormatIsRead` | The same numbers. Only a witness now gets the headroom that every exit had. |
| `TestAConnectionLeavesABridgeThatTrickles` | The same fault, data and limit. It only runs apart from other tests. |
| `TestAColleagueWhoActs…`, `TestASavedFileIsNotSentAgain…` | They have more time in all, but it only guards against a hang. Their steps and assertions are the same. |
| `TestAWriteThatTheDiskDropped…`, `TestAResetDuringAnOutage…` | Their steps moved to helpers unchanged. |
| `TestOneMachineThatIsRestoredAgainIsNoSplit` | It and `TestARefillOnAMachineThatWasRestoredAgainIsNoSplit` have since gone with [the count that they checked](bugs/partial-restore-splits.md). Their cases are in `TestARestoreBeginsInEveryGroupOrInNone` and `TestOneMachineThatIsRestoredAgainAndPartlyRefilledStopsNothing`. |
| Two expected failures with more seeds | Each range includes the old seeds. |
| `TestFolder`, `TestALossDuringAWaitIsToldOnce`, `TestTheManualsBackupOfAnEmptyStore…` | The verdict above holds. |
| `TestAPeerThatNeverBegins…` | It holds the same 64 acknowledged cells. Cells in flight are now kept too, up to the send allowance, and the test has none of those. |
| `TestStoresThatAnEarlierReleaseBeganAreToldApart` | The test in its place checks something else. Its own case is a known issue again, as said above. |

## The new tests

They were read for ways to fail by chance. Most also ran twice on two overloaded cores, and most of those that CI races ran three times more under the race detector. None failed.
Three took 24 to 29 s of their 60, or 20 of their 30. Two of those now have a minute for each step, since they test no wait. `TestAConnectionLeavesABridgeThatTrickles` keeps its 30 s, and runs apart from its package's other tests.

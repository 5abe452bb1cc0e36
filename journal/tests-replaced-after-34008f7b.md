# The tests that changed after 34008f7b

A fault test may be replaced only by one as strict. A model read the changes to existing tests, rigs and bench scripts, up to fad30c0d.
It had written none of those in the two tables. It ran the two tests that it tightened, and the other verdicts come from reading.

## Looser, and now tightened

| Test | What could pass | Now |
| --- | --- | --- |
| `TestASecondDiskShowsAWriteThatTheStoresHasDropped`, which had been an expected failure | Anything, in CI. It skips itself unless it has two file systems, and CI's folders are in memory. | The step `disk` runs it. |
| `TestADeletionOnAFullInboxPassesNoTake`, which replaces a test with an injected error | A deletion that its Take never met. | It demands that they meet. |

## Following a change of behaviour

| Test | Verdict |
| --- | --- |
| The commands' tests, with `--irrevocable`, `--send-from` and no passphrase | As strict. Those are the changelog's steps, and the new defaults have tests of their own. |
| The tests that change a held store, with `DespiteHold` | As strict, with the same assertions. The rig's `postMany` now passes a hold too, so only a test's other calls would notice a false one. |
| `TestKnownBugVanishedClients`, `TestKnownBugRestingConnectionsSlowDownloads` | Narrowed. Each old case is now an ordinary test, and each bug is still listed. |
| The expected failures of an unreadable repeat, an unseen Take, a call after its deadline and a silence that outlasts a listing | They became ordinary tests. Only the third was compared line by line, and it checks the same. |
| `TestACircuitOutlivesItsExitsListing` | As strict. It waits until relays have forgotten the exit, which is now later. |
| `TestASlowLeaderGivesUpUntilItIsQuickAgain`, and the tests of freed streams, of removing a machine and of a slow line's sources | Stricter. |
| `TestABanIsToldOnceAndPlainly`, `TestAReporterWorksByKeyboard` | They expect other words, as exactly as before. |
| `TestADeletionCountsAndSparesTheRepliesThatItsReporterCannotRead` | It asserts the opposite of the test that it replaces, with exact replies. A second test keeps the withdrawal for a colleague who is yet to be checked. |
| `TestATransferKeepsItsCircuitWhileItWaitsForItsTurn` | Stricter. It now counts the circuits. |
| `TestConnectTakesNoTrialForItsInbox` | The same checks, on lists of three peers that share one. |
| The expected failure at three times a bottleneck's load | It plays `exit-policer-uploads` in place of `carrier-policer-downloads`. Neither was run. |
| `TestNothingLeavesOnAPermitThatIsOlderThanTheWaitOfADrop` | As strict. The recall now ends the client's silence by itself. |

## The reader's own changes, which nobody else has checked

- The oracle of `TestEachLossIsExactAndNothingArrivesTwice` [allows doubt in two more cases](chance-failures.md#after-34008f7b), which the rule names.
- Four tests of backups and restores keep their folders in memory beside other tests. CI's step `disk` runs three of them on the disk.
- The test of a node's own pause reads the same time through a new method.

## Not reached

Nothing after fad30c0d was read. Tests that were only added were not judged, and no other model's fix was taken out to see its test fail.

# The tests that went with the old rules for restores

[The new rules](restores.md) deleted or rewrote over 150 tests. A fault test may be replaced only by one as strict, so someone who had
written none of the change read every test and script that differs from dadca897. These are the verdicts.

## Tests of mechanisms that are gone

These need no successor: bookmarks, cursors and renumbering; the side files; `replies_lost` and `number_reused`; series, prints and `Merge`;
outlines of old keys; the synchronised clock; and the code for sources without fences and for relays and authorities of the first three releases.

## Tests whose promise stands

Most had been ported with their sequences. These had not, and now have a test again.

| What had gone | Its test |
| --- | --- |
| An unread message deleted with its stream, by a reader or by its age, and too old a backup first | `TestAMessageComesBackUnreadHoweverItWasDeleted` |
| A reply sent in vain, and then passed as deleted | `TestAReplyThatWasSentInVainAndThenPassedIsNotTaken` |
| A process that missed a restore | `TestAProcessThatMissedARestoreSparesAReplyThatItsSourceHas` |
| A lost backlog behind a forgotten reply | `TestRepliesFromBeforeALostBacklogComeAgainOnlyUnderTheirIDs` |
| An old state whose files are all held | `TestHeldFilesOfAnOldStateAreNotCalledLost` |
| A lost message sent again before any other | `TestALostMessageThatAnOlderStateSendsIntoItsGapIsHeld` |
| The source's side of a receipt without a welcome | `TestAReceiptWithoutAWelcomeLeavesItsMarkInTheState` |
| One case of a forgotten reply | `TestAReplyWithAForgottenIDVouchesForNoneBeforeIt` |
| The order of messages, when there are several shards | The inbox rig's `wantTexts` |

Nothing had opened an earlier release's inbox on two databases, or a `send` that the second release left. Both now have files that those releases wrote.

## The wrong answers

| Wrong answer | The test of its sequence |
| --- | --- |
| databases-skip | `TestAMessageThatComesBackBehindTheServiceIsRead` |
| undeleted-message-is-skipped | `TestAMessageThatWasDeletedUnreadComesAfterARestore`, `TestAMessageWhoseDeletionIsUndoneIsGiven` |
| resent-file-hides-a-lost-one | `TestAFileThatIsSentAgainHidesNoLostOne`, `TestARetryOfAnUnnotedFileHidesNoLostOne`, and the old state above |
| undone-withdrawal-shows-as-received | `TestAReplyThatARestoreBringsBackIsDeliveredBeforeItCountsAsTaken`, and the late process above |
| fetched-file-waits-after-restore | `TestDownloadsThatARestoreForgotAreConfirmedAgain` |
| reply-number-names-another | `TestNothingThatNamedALostReplyNamesAnother` |
| received-replies-called-unreceived | `TestAnyNumberOfUntakenRunsLeavesTheOthersTaken` |
| store-key-lost | `TestOnlySealGivesAnEarlierReleasesStoreItsKey` |
| key-swallows-reply | `TestAKeyWhoseReplyAnEarlierReleaseDeletedSwallowsNothing` |
| replies-repeat | `TestAfterARestoreOnlyTheRepliesThatASourceLacksCome`, and the lost backlog above |
| old-retry-counts-as-new | `TestAnOldRetryIsRefusedWithASerialAndKeepsItsIDWithout`, which has replies only |
| secret-printed | `TestNoLogHasAStreamsSecret` |
| primary-with-an-old-disk | `TestAnOldDiskWaitsForTheOneStandbyThatKnowsBetter`, `TestAnOldDiskStaysRefusedOnceEverythingHasRestarted` |
| A fetched file is never received after an upgrade | `TestAFileThatWasFetchedJustBeforeTheUpgradeIsTaken`, which is new |
| An evicted upload claims a loss | `TestATransferWhoseOwnPartIsGoneClaimsNoLoss` |
| `Download` is called for ever | `TestARepeatOfAFinishedDownloadSucceedsThoughItCannotBeChecked`, now also without a digest |
| A move after a kill repeats everything | `TestMovingTheDatabasesAfterAKillRepeatsNothingAcknowledged` |

## What is weaker than before

Three limits rose with the design, and stay. A state may have 4,000 bytes, up from 3,500, for its recent list. A read may take 19 round trips,
up from 17, for the consumer's row. The records of a receipt and a reply are 36 bytes longer, for their marks. No other limit, timing or seed was loosened.

Tests now accept these answers, which dadca897 did not give.

- A message that was acknowledged since the backup comes again, under its `id`.
- An app gets a reply again if that has left its recent list, under its ID and after a warning.
- A reply that the second or third release both withdrew and trimmed counts as taken if its source had passed it. Its row equals that of a fetched file.
- A text that the third release saved gets another `id` if a restore loses it and its source sends it again.

The black-box check had called every dial that the proxy resets "dropped", though the manual allows that reset where early data may have arrived.
For a while it excused one while any relay was out, which was not as strict. The resets were [faults of the product](early-dials.md), and the rule is strict again.

## Tests that passed or failed by chance

The new tests ran six times each, three at once, on four busy cores.

- The switches' tests collided on a fixed address. One also showed that a switch could swap datagrams, which was mended in the switch.
- `TestAGoneStandbyThatReturnsTooLateToBeAheadConfirmsNothing` missed its case in one run of three, and passed. It now holds the standby's replay until the wait has ended.
- The property tests drew new cases in every run. `internal/testkit/seeded` fixes their seed, and `-rapid.seed` chooses another.
- `TestBundlesCarryWhatThePlainEmulatorDoes` still skips its comparison of counts if the machine is too slow to answer every message. A broken promise fails it regardless.
- `bench/networks/stale-nat-entry.sh` failed in both runs with dadca897, and passed with the second port.

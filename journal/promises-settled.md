# Promises that contradicted each other or had been weakened

A model listed where the documents of cc7f4c5d disagreed, fell short of the project's goals, or promised less than those of dadca897. Another model then read each against the code and the expected failures.
Each had to end with the stronger promise **true**, or with its breach **listed** as an open bug. **Design** marks a difference from which a user suffers no breach. One row rests on a mark, since one machine cannot test it.
The tests marked †, and those of the bugs so marked, came with this review, and were run. The others were not run for it.

## Where the documents disagreed

| The stronger promise | Outcome |
| --- | --- |
| No lost data or wrong answer is known. | **Listed,** and the README no longer says so: [old-deletion-called-taken](bugs/old-deletion-called-taken.md), [send-repeats](bugs/send-repeats.md) and [upgrade-hides-loss](bugs/upgrade-hides-loss.md). The last had no test of its lost file, which is now `TestKnownBugUpgradeHidesLossOfAFile`†. |
| A conversation stores its replies. | The changelog's sentence was false, and is corrected. A reply counts as received only once the app's handler has stored it (`TestTheManualsTenLinesSurviveAKill`). |
| No restore makes a copy of a state pass a reply. | **True:** `TestAnOldCopyGetsADeletedReplyThatARestoreBringsBack`. The states of early releases are **listed** under [upgrade-hides-loss](bugs/upgrade-hides-loss.md). |
| A keyed repeat has the same `id`. | **Listed** under [send-repeats](bugs/send-repeats.md). A sealed one has another, and is shown as new once the first is deleted (`TestKnownBugSendRepeatsASealedLetter`†). |
| A primary on an old disk is neither read nor written. | **Listed:** [old-primary-is-served](bugs/old-primary-is-served.md), whose test puts the standby back too. |
| No restore makes a service skip a message. | **True** of reading (`TestAConsumerSkipsNothingInAnyOrderOfCommitsAndRestores`). `Skip` is **listed** as [skip-passes-a-new-message](bugs/skip-passes-a-new-message.md)†. |
| A seized store dates a message only to `time_step`. | **Listed** under [stolen-keys](bugs/stolen-keys.md) (`TestKnownBugStolenKeysDateAMessage`†). |
| `retention` is on time, and never early. | Lateness is **listed** as [retention-late](bugs/retention-late.md). Deleting minutes early is mended (`TestOneProcessesWrongClockMakesNoMessageEarlyOrLate`), and so are the last five seconds (`TestASmallStepOfTheClockDeletesNothingEarly`). |
| A bottleneck ends no circuit. | **Listed:** [bottleneck-ends-circuits](bugs/bottleneck-ends-circuits.md), whose test counts the circuits that end. |
| A reply comes twice only after a warning, and keeps its number. | **Listed** under [replies-repeat](bugs/replies-repeat.md): `TestKnownBugRepliesRepeatAfterAKill`†, `TestKnownBugRepliesRepeatInTwoCallsAtOnce`† and `TestKnownBugRepliesRepeatUnderANewNumber`†. |
| The page forgets without a passphrase. | **True** of a locked conversation (`TestALockedConversationShowsNothingAndCanBeForgotten`). It was [made true](bugs/page-cannot-forget.md) of one that is locked anew under a running page. |
| The number of peers can change. | **True:** `TestABackupChangesTheNumberOfMachines`. The three sentences that called it fixed are corrected. |
| An idle stream gets over a relay's death in about 28 s. | **True** of an entry and then an exit (`TestAnIdleStreamGetsOverADeathByItself`). After three middles it took 75 s, which is [mended](dead-exits.md). |
| The commands keep no text on a source's device. | **True** of `send` and `replies` (`TestLeavesNoTextOnDiskOrInLogs`, `TestSource`). The outbox that `open` uses is **listed** under [stolen-keys](bugs/stolen-keys.md) (`TestKnownBugStolenKeysOpenAQueuedLetter`†). Replies' files are saved only when the user asks, for other programs to open. |
| The phone's bindings do what the library does. | A warning of repeats was dropped, which is [mended](bugs/phone-is-not-warned-of-repeats.md) (`TestAPhoneIsWarnedThatRepliesMayRepeat`†). The rest is **design**: a loss that is left out has taken nothing that the user sent, and repeats nothing. |
| A path serves for 12 minutes, and no exit can keep a stream. | **Listed** under [steering-remains](bugs/steering-remains.md): `TestKnownBugATrickleKeepsAStream`† and `TestKnownBugAFullExitKeepsAStream`†. |
| No weight grows past 1.25 times. | **True:** `TestNoDeparturesLetAWeightPassTheGrowthLimit`†. The page on weights was wrong, and is corrected. |

## Where they fell short of the goals

| The goal | Outcome |
| --- | --- |
| The exit's acknowledgement means saved. | **Design.** The exit passes on the inbox's receipt, which it cannot forge (`TestExitCannotForgeReceipts`), and that is stronger. A plain connection shows its user no acknowledgement, so it calls nothing saved. |
| Exactly once. | **True** under crashes and cuts on the way (`TestPromisesHoldUnderRandomFaults`). Doubles are **listed** as [service-acts-twice](bugs/service-acts-twice.md) and [send-repeats](bugs/send-repeats.md). To outlive a destroyed disk takes a second one, as the README's promise says, and sources are told what a restore takes (`TestEveryLossIsToldAndNoneWithoutACause`). |
| Send order. | **Design.** A `Stream`'s messages keep their order, and so do the files of `AttachAll` (`TestManyFilesArriveOnceAndInOrderThroughBrokenCircuits`). A file has no order only against what its app has under way beside it, which is what lets chat pass it. Conversations, the commands and the page order both. |
| No relay learns both ends. | **Listed:** [only-destination-is-known](bugs/only-destination-is-known.md)†, [exit-confirms-entry](bugs/exit-confirms-entry.md), and [promises-untested](bugs/promises-untested.md) for timing. Relays that collude are not a single relay. |
| All draw from the epoch's weights. | **True** of each build (`TestEveryBuildIsDrawnFromTheConsensusInForce`). Lasting entries and stand-ins are **design**: all clients draw them by the same published weights, and a draw in every epoch would soon show each user to a hostile entry. |
| A fixed factor of growth. | **True** of every relay that has a weight. The rest is **design**: no factor leads up from zero, so arrivals together add at most a quarter (`TestCheckSuccessor`), and one that returns gains nothing (`TestAReturnerKeepsItsSideAndNoMoreThanItsWeight`). |
| No circuit is silently dropped. | **Listed:** [bottleneck-ends-circuits](bugs/bottleneck-ends-circuits.md) and [dead-exit-hangs-minutes](bugs/dead-exit-hangs-minutes.md), whose tests show these two cases. |
| Even load. | **Listed** as [load-uneven](bugs/load-uneven.md), whose tests show that weights lag, and that files wait at a full exit beside an idle one (`TestKnownBugFilesWaitAtAFullExit`). The headroom of slow ends is **design**, since one busy user would fill them. |
| Cheats attract nothing. | **Listed:** [cheats-gain](bugs/cheats-gain.md) and [entry-serves-only-probes](bugs/entry-serves-only-probes.md), whose tests show both gains. Trusting named witnesses is **design**, as trusting the authorities that name them is. |
| Cells are split by capacity. | **True** of bulk (`TestFourMiddlesInAnyTiersShareByCapacity`). The rest is **design**: a small message that was split would wait for the slowest leg, and replacing legs without limit would let an entry choose the middles. The last leg is replaced (`TestAConnectionOutlivesMiddlesThatLoseTheirRouteToTheExit`). |
| The full scale, without waits of seconds. | Waits of seconds are **listed** as [waits-under-overload](bugs/waits-under-overload.md), at a small size. [promises-untested](bugs/promises-untested.md) lists that no test holds the full scale, and its expected failure only counts such marks. The one run's unanswered messages and its cold p99 of 2.2 s stand, since one machine cannot repeat it. |

## Where they promised less than before

| The earlier promise | Outcome |
| --- | --- |
| Lost data and wrong answers are known issues, and not limits. | **Listed** again, each with a test: [old-primary-is-served](bugs/old-primary-is-served.md), [replies-vanish](bugs/replies-vanish.md), [service-acts-twice](bugs/service-acts-twice.md), [send-repeats](bugs/send-repeats.md), [old-message-changes-its-id](bugs/old-message-changes-its-id.md) and [cut-off-quorum-unlists](bugs/cut-off-quorum-unlists.md). That an old retry adds nothing is **true** (`TestNoKeyIsTakenTwiceHoweverOld`). |
| After a restore a source gets no reply twice. | **Listed:** [replies-repeat](bugs/replies-repeat.md), and [needless-warnings](bugs/needless-warnings.md) for the warning to every stream (`TestKnownBugNeedlessWarningsOfRepeats`†). |
| The replies that a restore has lost are named. | **True** if `inbox restore` can read the old store (`TestARestoreNamesTheRepliesThatItLoses`). The rest is **listed** as [replies-vanish](bugs/replies-vanish.md). |
| An ordinary restore repeats nothing to a service. | **Listed** as [service-acts-twice](bugs/service-acts-twice.md). |
| A loss is told once, and lost numbers are not used again. | The first is **true** (`TestALossIsToldOnceThoughAnotherCommandHasMovedOn`, `TestALossDoesNotNameAgainWhatWasToldBefore`). Needless doubt is **listed** as [needless-warnings](bugs/needless-warnings.md) and [loss-casts-doubt-on-the-rest](bugs/loss-casts-doubt-on-the-rest.md). Numbers come again by **design**, but no longer name a reply alone (`TestNothingThatNamedALostReplyNamesAnother`). |
| Several databases read as one log, and a deletion has a bound. | **Design.** A stream lies in one shard, so its order holds, and sources have none among each other. A consumer reads all shards, and refs or `as_of` bound a deletion. One with neither is **listed** as [closed-call-takes-effect](bugs/closed-call-takes-effect.md). |
| A source's device keeps no text. | **Listed** under [stolen-keys](bugs/stolen-keys.md), as above. |
| Only a stall or a departure shows the second entry, and a term has one draw. | The first is **listed** under [networks-recognise-users](bugs/networks-recognise-users.md) (`TestKnownBugAShrunkenEntryShowsTheSecond`†). The second exit is **design**: it is drawn by weight, and no relay can bring it about. It costs a tenth more exposure (`TestOnlySlowExitsGetASecondWhichShowsNoExitATenthMoreUsers`). |
| The embedded store notices any missing saved write. | **True** of one write (`TestAWriteThatTheDiskDroppedBeforeAPowerCutIsNoticed`). A whole commit is **listed** as [dropped-write-looks-torn](bugs/dropped-write-looks-torn.md). |
| Time switched off counts towards `retention`. | **Listed:** [retention-late](bugs/retention-late.md), whose test has a machine off for a year. Counting from a step's end is **design**, since a rounded time would otherwise delete early. |
| A peer of another version is refused by name. | **Design.** One that cannot be understood still is (`TestOtherVersionsAreRefusedByName`, `TestARelayOfAnEarlierReleaseIsToldToUpgrade`). The others work together, so that hosts upgrade one at a time. |
| Status 400 means that nothing was done. | **True** of the bad parameters of which it was said (`TestAStepThatIsNotUnderstoodDoesNothing`), and the sentence is back. A consumer's limits now give 400 too. Another shard may then have taken its acknowledgements, which are safe to repeat. |
| Departures can force only a share past the limit. | **True,** as above. |
| Each file has its own circuit. | **Design.** A stream's circuits share a draw, so its exit could already group them. One file's refusal spares the others (`TestSmallFilesShareAConnectionAndNotARefusal`). |
| Deleting leaves 300 kB, and is slow only in a large store. | A slow disk is **listed** under [retention-late](bugs/retention-late.md) (`TestKnownBugASlowDiskKeepsDeletedText`†). The 800 kB are **design**: they are the hashes that keep retries from doubling, and hold no text. |
| A surge only delays messages, and attachments take half a minute. | Delay and lost goodput are **listed** as [backlog-starves-chat](bugs/backlog-starves-chat.md) and [waits-under-overload](bugs/waits-under-overload.md). `TestKnownBugAShortCPULosesGoodput` shows the loss for lack of CPU, and attachments that take minutes. |

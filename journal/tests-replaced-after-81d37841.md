# The tests that changed after 81d37841

A fault test may be replaced only by one as strict. After 81d37841, PostgreSQL, replies' numbers and the guesses about losses went, and with them a few hundred tests.
A reader who had written none of those changes compared the old and the new bodies of the most dangerous ones. The restored tests found no fault in the product.

## Checked less, and now restored

| What had changed | What could pass | Now |
| --- | --- | --- |
| The black box excused a lost number if the store might hold its content under another. | A twin that was sent only later, one that never arrived, and the twin of another text at the same number each hid a silent loss. | A twin counts only once it is sent, only for its own text if that has a receipt, and at the end only if the service has seen it. `TestAnExcuseHidesNoOtherFault` plants these and the next two. |
| A reply could come again after any reopening of its stream, where it had needed a warning. | The lab also reopens a stream after a fork or a refusal, with all its memory. | Only a source that has restarted is excused. |
| A loss could call anything *unchecked*. | A source that never names what is gone. | That is a false alarm unless the source has restarted. |
| The testnet excused a gap after a lost disk if losses had named as many messages. | The wrong messages, or one message twice. | Each missing message must be named. |
| `TestEachLetterArrivesOnceInAnyHistory` replaced three tests with a fake inbox. | Letters out of order, and doubles from late copies. | `TestLateCopiesNeitherDoubleNorReorderLetters` holds back real connections, and lets them arrive in part or whole, between cancellations and sends. It tries 6 histories of 20 steps, where the fake inbox had more and shorter ones. |
| `TestARestoreInAListOfFilesIsTold`, `TestAStatePassesALossOnlyOnceACallHasReturnedIt` and `TestEveryLossIsToldWhateverSharesTheState` checked only that a loss was met. | Wrong numbers. | Each demands the exact loss. The third has lost its old excuse of "perhaps". |
| The replicas' simulator took every read after its confirmation. | A stale answer from an `Update` that writes nothing, which reads first. | It reads first whenever such an `Update` could. The same seeds pass. |
| The mutants of the guard's rules 1 and 3 went, since no storm caught them any more. | Frames of an earlier link, and an empty disk that ignores its peers' terms. | `TestNothingThatWasMadeForAnEarlierLinkIsHeard` and `TestAnEmptyDiskTakesItsPeersTermAndCannotVoteInIt` check the rules themselves. |
| Two histories of replicas waited for each machine before the next fault. | A loss, or a copy of the whole state, after faults that overlap. | `TestNothingIsLostIfTheLeaderDiesAsAFollowerReturns` and `TestARollingRestartThatWaitsForNobodyCopiesNoWholeState` have the old order of faults. |
| Three tests went with PostgreSQL, although their promises hold for peers. | A revoked token at another peer, an idle stream that never learns of a peer, and a peer that closes without handing over. | `TestEveryPeerKnowsATokenAtOnce`, `TestAnIdleStreamLearnsOfAnAddedPeerAndFindsItAfterACrash` and `TestAPeerThatClosesHandsItsIdleStreamsToAnAddedOne`. |

## Weaker by a decision

- **One death costs replicas up to 2.7 s in the simulator, and had cost 1.5 s.** The other raised limits follow from the same lease. [That buys safety](gaps-and-pairs.md) against a machine that goes back with its memory.
- **If the leader dies as a follower returns, the other two may wait for it.** They had committed within 1.7 s. The tests now demand only that nothing is lost, and a commit within 3 s of its return.
- **A relay that answers only by a detour stays listed.** Four rows of `TestRelaysBeyondFailedRoutesKeepTheirPlaces` follow that rule.
- **Test networks have epochs of an hour, not two seconds.** Most tests no longer cross an epoch by accident, and none that we found had asserted anything of that. Those that are about epochs ask for short ones.
  Streams under faults still cross epochs in `TestPromisesHoldUnderRandomFaults` and `TestThreePeersOutliveAnyOne`. A conversation's commands no longer do in most of their tests.

## As strict, or gone with the feature

- The black box's "unsure" cases went with the warnings that they bounded. It now checks every number that a loss names, where it had skipped the middle of a range and all beyond 1,024 messages. `restores.sh` has lost the same excuse.
- Its excuse for a fork at a number that was told lost is narrow, and has a planted case on each side.
- The losses in `any_order_test.go`, `doubt_test.go`, `loss_told_test.go`, `restore_histories_test.go` and `transfer_loss_test.go` are exact where they had flags. The first lets an old reply come again after any loss, in the layer under the one that drops repeats.
- The commands' tests in `send_loss_test.go`, `send_killed_test.go`, `send_overlap_test.go` and `send_restore_test.go` name exact numbers where they had doubts. Repeats that must not double now carry a key, as the new rule asks.
- `TestASourceAcrossARestore` and `TestAConversationOfEachReleaseIsToldExactlyWhatIsLost` now demand that what a source has heard is back is named again if it goes again. That is more than before.
  The second also expects *unchecked* for some texts of the first four releases, which is [the rule](unchecked-after-an-upgrade.md), and still compares exact lists.
- `TestPartOfASnapshotNeverBecomesAStore` and `TestACutOffQuorumKeepsTheOthersListedUntilItsOperatorsGiveThemUp` demand more than before.
- The replicas' tests of earlier releases' greetings went with those peers, which can no longer connect.

## Mutations of the product

| Mutation | Caught by |
| --- | --- |
| The inbox gives a receipt for message 7 and drops it. | The black box and the testnet: lost. |
| It forgets a tenth of a consumer's acknowledgements. | The black box and the testnet: duplicate. |
| A loss leaves out its first number. | The black box: silent loss. `TestEveryLossIsToldWhateverSharesTheState`. |
| A loss names a message that is held. | The black box: false alarm. |
| The inbox saves a name twice. A flush sends its row backwards. | `TestLateCopiesNeitherDoubleNorReorderLetters`, each. |
| A replica hears an earlier link. It ignores a greeting's term. | The test of that rule. |
| A peer names no others to its sources. It closes without handing over. | The test of an idle stream, each. |

A wrong guess: the third mutation at first seemed to survive. `go test -overlay` had not reached the code under `internal/message`'s tests, so mutate that package in place.

## A second reading

Another reader, who had also written none of the changes, took the most dangerous of what the first had left. The restored tests again found no fault in the product.

| Checked less | What could pass | Now |
| --- | --- | --- |
| The black box times [probing writes](silent-shards.md) in place of a small shard's receipts, and records only those that succeed. | If every probe failed, as after a change of the API, no shard was timed. With 30 sources in six shards, hardly any has the twelve that the old rule needs. | A replicated run without one finished probe fails. |
| `TestTheManualsBackupFollowsLinks` went with the recipe for `tar`. | A backup that lacks a linked folder, store or key. | It runs `inbox backup`, loses the whole disk, and demands the text and the key. |
| A download's destination is now a hidden part, and its tests of a wrong start went. | A part that was spoilt between two calls of `DownloadFile`. | `TestADownloadThatGoesOnFromASpoiltPartFetchesItAgain` has the three old cases. |
| `TestNoOtherContentPassesForADownloadOrIsOverwritten` used only fresh paths. | Other content at the path of a finished download. | It has that case again. |

**Weaker by a decision**

- Relays that are really gone, if they are most, are unlisted only after `forget-silent`, which `TestRelaysThatAreReallyGoneAreUnlistedUntilTheyReturn` now gives.
- Every vote names the newest rules, so an authority of the sixth release stops once a quorum has upgraded. Two tests of the earlier rules went with that, and the changelog has the step.
- A refused call of an old kind points to the changelog, or names its wrong argument. It had named its own step, and still changes nothing.

**As strict, or gone with the feature**

- *Unchecked losses.* The tests of the releases' own files compare all four lists exactly. `TestMessagesInThePlacesOfOthersAreTold` names the same two numbers. The tests of `ErrEarlierSend` demand an error where a text had doubled.
- *Authorities.* `TestFreshCopiesFromBeforeTheFoundingSignNoSecondHistory` demands that each refuses to vote, and why, where it had watched for 20 s. `Resume` stands for `--trust-disk` with the same refusals before it.
  `TestOnlyAGenuineNewerHeaderStopsAnAuthority` ignores `ErrUnconfirmed`, which hides nothing, since the header is judged first. The tests of old folders have relays that remember a header, and the same assertions. `TestTakingTurnsInRunsGainsLittle` bounds the weight itself, and more tightly, in 4 runs for 97.
- *Holds and backups.* The three known bugs' tests of a restore, an old token and an early backup keep their cases and demand more. The recipes' other promises are in `TestTheManualsLiveBackupOfALoneInbox`, `TestABadBackupChangesNothing` and the test of an interrupted restore. A backup replaces no file, so an empty one spoils none.
- *Skips and fates.* A skip to a place is refused, and a skip by `as_of` has the old histories and more. The fate of an old deletion is tested in two formats, where it was in one.
- *The replicas' first start.* `TestReplicasBeginAnewOnlyAtTheOperatorsWord` has the whole history of the empty disks. The other cases tested when replicas may begin by themselves, which they no longer do.
- *Replies.* The tests that lost their numbers keep their histories and compare texts or IDs. Those that allowed a repeat after a warning gave way to one that allows none among 300. A copy of a sealed reply is still never shown as the reporter's a second time.
- *Downloads.* `ErrUnchecked` and the unreadable destinations went with the app's own destination.

## A third reading

A third reader, who had written none of them, compared the tests that changed after 959e7d75. **One loosening hid the loss of a confirmed write.**

| Checked less | What could pass | Now |
| --- | --- | --- |
| The replicas' storms told a replica that it had returned to a young snapshot, and one history of a slow third had gained a cut. | [A survivor vouched for a dead peer without its last commit.](slow-third.md) | Vouching is gone, and both are as before. The two tests of going on beside a slow third are expected failures. |
| The black box excused the silence of any shard that the victim had led. | Slow receipts after a kill or a stop, although sources then move at once. | The excuse no longer covers a machine whose process ends. In one run of seven such faults, no source waited over 2.6 s. |
| CI's untimed run of replicas dropped the rule of erasing. | Deleted text that stays for good. | The run ends only once no machine's files hold any, and fails after five minutes. |
| Entries that are 7 s behind may be asked for five beacons, where it was one. | A backlog that feeds itself. | `TestAnEntryThatIsShortOfCPUAndSecondsBehindCostsOneBeacon` has the old bound for an entry that sheds. |
| An outage in a first run no longer counted who shows a second entry. | A second entry that is always on the first one's list. | At most a third may. About one in twelve does, so the old bound of an eighth would fail by chance. |

**Weaker by a decision**

- An entry that falls behind without warning costs five beacons once. That looks like its death, and [a site's loss](dead-exits.md) must cost under 5 s.
- A stream may dial a dead inbox every 2 s, where it was 5 s, since it must be back within 5 s. It is now held to 4 s of lateness, for 10. No test bounds the dials of a large crowd during a long outage.
- Idle streams come back one by one only if their process has named a crowd. A dead exit costs each idle leg a word, [by the new rule](watching.md).
- A shard whose leader falls silent may give no receipt for 6 s, since its sources are at that leader. Writes at the other machines still have 3 s.
- CI's run of replicas no longer bounds a failover, since a busy machine can break that. The simulation still does, and so does a run by hand.
- `TestADamagedNewTableHoldsNoCommit` waits until Pebble has met the damage. Its instant flushes could outrun that and hang, where real tables would have to fill 64 times.

**As strict, or gone with the feature**

- *Failover.* Dead beacons have tighter limits, and need no refusal. The tests of what a network sees demand that all follows from the first entry. The two known bugs' successors keep their faults, but the silent machine's allows the promised 10 s for a reply, where it had allowed 6 s for a dial.
- *Replicas.* The returning disk's tests keep each history, and a halt is excused only on the one disk that the test has marked. Where two histories meet during a leap, either may halt. The mesh's cases with a key for each machine tested what no inbox had. `TestThreePeersOutliveAnyOne` now also kills the service's machine.
- *The store.* Two tests go round the rows that are held in memory, since they would otherwise test nothing, and the storm reads through those rows. `NothingLeftDatesASource` finds more.
- *Overload.* A single stall no longer sheds bulk, which is the manual's rule, and lasting lateness still must. The searching adversaries have one more trick.
- *Conversations.* Five tests expect a text before a file, and still compare whole lists. The histories keep their seeds.
- *Weights.* Both successors keep their bounds and add to them. That of old entries has one authority.
- *First flights.* A crowd's still take the nearest middle, but for a bounded allowance of copies.

This reader did not compare the page's browser tests, the scripts outside `bench/blackbox` and `bench/bugs`, any test that changed after this reading, or most of the list below.
From that list it took only the four histories in `core_test.go` and `passes_test.go` that now wait for a pair. They keep their assertions, and the wait follows from [the lease](gaps-and-pairs.md).

## A fourth reading

A fourth reader took the third's own changes, those for [cheap replicas](cheap-replicas.md) and [a full machine](full-machine.md), and those that came after the third reading. The restored tests found no fault in the product.

| Checked less | What could pass | Now |
| --- | --- | --- |
| The storms with moves demanded a move in four seeds, where it had been one in each. | Storms that seldom move a seat. | One in each again. The busy storm, which has the fewest, has 2,815 in 2,000 seeds. |
| A replica's storm of power cuts held its rows in memory until a sync, a scan or an erasing. | A fault among many unsynced commits to Pebble, as on a disk that is short of room. | The same seed is also played with nothing held. |
| `TestOneThatWasVouchedForIsOutWhenItReturns` went with vouching. | An old pair that cannot settle, or forgets what the slow third committed. | `TestAPairThatComesTogetherAgainLosesNothingOfASlowThirds` has its history, and allows the wait. While the two wait, it shows only that all three settle and lose nothing. |
| The test of shedding had dropped its node with little chat. | Bulk that is shed for nobody's sake. | It has that case again. |

**Weaker by a decision**

- Three tests of one flow replace `bench/bugs/surge.sh`, whose outcome depended on the core's speed. They check the cause, and nothing plays that surge through a whole network any more.
- A node sheds bulk after lasting lateness of 90 ms on a full machine, where the test had 25 ms after one stall. A write's gap behind an exit that sheds now follows the queue, within tighter bounds.

**As strict**

- *Vouching.* The model is exactly as before it. The other histories keep their assertions, and the mutants' new first seeds only say where each search begins.
- *The store.* The three tests that go round the held rows or sync first keep their assertions. `TestALeaderWhoseCallsWaitLongHandsOver` has the known bug's body.
- *The later changes* to the black box, the beacons, invitations and the tip line only add demands.

**The product, by reading alone.** We found no way for the three savings to lose a confirmed write or keep deleted content.

- Held rows reach Pebble in one commit with their mark, before each sync, erasing and page of a snapshot. The log is cut only after such a sync.
- A direct write is synced as before. It rewrites the log's last block with the same bytes, as the cache did, and pads it with zeros, so a reused buffer leaks nothing. The simulated disks do not play direct writes' own behaviour in a power cut.
- A read without a round trip returns only one whole piece that it finds, at a leader. Every absence is still confirmed. A leader that is cut off can serve such a piece for 2 s after its deletion.

## A fifth reading

A fifth reader, who had written none of them, took the six checks that the first two readings had left loose, and the tests that changed as [a slow third came to hear](slow-third.md). The restored tests found no fault in the product.

| Checked less | What could pass | Now |
| --- | --- | --- |
| A source that had restarted could call anything *unchecked* in the black box. | Doubt about a whole conversation after a shallow restore. | It has the old bound: doubt about a message that the store holds is a false alarm, unless the store lacks more than the last 64 items. |
| `TestEachLossIsExactAndNothingArrivesTwice` let an upgraded source call any lost text unchecked. | A ledger that never again names a text as lost. | Its oracle follows [the rule's table](unchecked-after-an-upgrade.md). |
| A probe that never ended was not recorded, and none was timed while all replicas were current. | A small shard that is silent for good, or between faults. | Both are timed, and only the faults of a probe's first 6 s excuse it. |
| `TestOneAddressManyProcesses` went with PostgreSQL. | An added machine that gets no real streams, and idle streams that wait at a hung process. | `TestAnAddedMachineTakesOverItsShareOfTheStreams` has the old share. `TestThreePeersOutliveAnyOne` has idle streams, which get a reply after each fault. |
| The busy storm had gained lulls, and had many keys in half of its runs. | A fault that needs both dense faults and many keys. | `TestSimulatedStormsOnABusyStoreWithoutALull` is the old storm. Kinds of snapshots are still counted only in the new one, since dense faults now leave few pairs that write. |
| The storm of slow thirds struck as soon as a third was slow. | Storms in which no fault meets a third that is aside. | A third that will go aside is struck only then, and the test demands such faults. It has 102 in 120 seeds. |
| Three histories beside a slow third had 700 ms of lag for 150, so that the third still goes aside. | The same histories at the old lag. | They are played at both, with the same assertions. |

**Outdated by one rule:** ["Each write still waits one round trip for it, unless that takes over a second."](../docs/replicas.md#when-a-machine-fails)

- A commit beside a lag of 100 ms had 50 ms. `TestACommitWaitsOneRoundTripForASlowLine` gives it that round trip and 50 ms, and a slow disk keeps the old limit.
- `TestNoCommitIsLostBesideASlowThirdIfOneHolderDiesAndTheOtherGoesBack` needs a commit of which the third has not heard, and at the old lag there is none. `TestAThirdThatOnlyHeardRefusesASurvivorThatHasGoneBack` has the rest of its history.
- At 100 ms a leader no longer has to give way after a death, since it goes on with the slow third. `TestASlowReplicaDoesNotTurnADeathIntoAWait` demands that.

**As strict**

- No test of 81d37841 noticed a spoilt part of a file without a digest either. It demanded that such a download goes on from its own part, as `TestAnInterruptedDownloadHasNoNameAndGoesOnOnlyFromItsOwnPart` does.
- The two expected failures that became ordinary tests keep their limits.

`TestEachLossIsExactAndNothingArrivesTwice` is stricter than the rule in allowing no unchecked file. Of 150 seeds, one that it does not play by default has two, which only the marks of a state that had passed a loss cover. The test now plays that seed, and allows just so many as a later backup had brought back.

## A sixth reading

A sixth reader, who had written none of them, took the tests that changed after the fourth reading, and what the first five had left unread. A script paired each test and helper of 81d37841 with today's of the same name, and listed the 320 tests whose names have gone.
The restored tests found no fault in the product.

| Checked less | What could pass | Now |
| --- | --- | --- |
| `testManyGoroutines` and `testRepliesComeOnce` lost the replies' numbers, which had also shown their order and count. | Replies out of order beside many writers, and a double or a gap in a long list. | Each compares the whole list. |
| `TestCommandsThatOverlap` took any file's number in two losses. | The wrong file. | It demands files 1 and 2. |
| `TestAReplyThatAnEarlierReleaseDeletedIsTakenOnlyIfItsSourceHadComeToIt` compared the store's count with the store's own fates. Its copy of format 3 also lacked the note of which replies are inherited. | A withdrawn reply that counts as received, as it did in that copy. | The copy has the note, and the test has fixed counts. |
| `TestTheManualsStepsFromPostgresToReplicas` looked for three words, where it had compared the texts. | Lost or doubled messages of the import. | It counts every text. |
| The successors of two known bugs in a folder of replies had dropped a history each. | A second copy of a file that is posted again before an upgraded conversation first connects. An envelope that stays beside its opened copy. | Both histories are back. |
| `TestAShardKeepsAWriteOrIsHeldBesideASlowDisk` had four seeds, where its known bug had eight. | A loss in the other four. | It has eight. |
| `TestAColdMessageTakesLittleMoreThanItsDistance` had moved its phones from 0.3 s to 1.5 s apart. | Late messages when visits overlap. | It plays both, with the old limits for the old gap. |
| `TestASurgeAtAShortCPUIsAnsweredInTime` judged the mean of six runs, since single runs missed its limit. | A run that carries too little. | The cause is mended, and the file is exactly as before. |
| The tip line's test had gained a codename, but searched the inbox's files only for the other source's texts. | A codename's text in the clear. | It searches for both. |

**Weaker by a decision**

- A sealed send that never began to deliver keeps its envelopes for a week, so that its key can carry it on. `TestNoEnvelopeOutlastsItsSend` had demanded that the next reply removes them.
- What a deleted stream leaves has a higher bound, since the store now remembers its texts' names too.
- A source is no longer warned that a restore "may have lost replies" when nothing of its own is gone. The operator's `resume` deals with those.
- A send under a new key uploads its file from the start, where it had carried on and warned of a double.
- The search for each of the replicas' mutants may try 3,000 seeds from one that is known to fail, where it had 500 from the first. One begins at seed 4,818, so CI's 2,000 storms would probably miss that fault, and only the mutants' test shows that the simulation can find it.
- The simulated storms no longer bring back disks from before an upgrade, since they played the earlier release's peers too. One history keeps such disks. [Real programs](upgrades-on-real-programs.md) have played them, but CI does not.
- `TestNobodyOnTheOtherMachinesNoticesAFailover` gives each wait 30 s when it runs beside other tests, where the whole had 60 s. CI also runs it alone, with both limits, and it then takes 18 s. Under the race detector, nothing bounds the whole any more.
- Each restore in the tests of moving a store now has its own minute, and so has each 64 letters of `TestTooManyTipsToProveAreStillDeletedWithTheirReplies`. Those tests no longer bound their whole time, and their checks of content are the same.
- `bench/authorities.sh rolling` lets the last old authority stop, as the changelog says. `bench/additions/old-source.sh` went with the fourth release's sources.

**As strict, or gone with the feature**

- *The newsroom.* `TestSealedNewsroom` demands a refusal where a colleague could withdraw a reply, and still withdraws both with the right key. The tests of a reporter's token look at every stream, or at the source's own, where they had looked at one of two by chance. The tip line's test keeps its demands in three pages.
- *Prekeys.* The test of short prekeys compares 565 whole ones, and keeps its check of roomy inboxes.
- *Sends.* The tests of rounds, notices, moved folders and reply numbers tested guesses that keys and IDs have replaced. Each of their histories that could double a letter is now played under a key, or by the tests of earlier releases' sends.
- *Streams' states.* The tests of the outbox steps gave way to those of `From` and `Unsent` at each point of a crash, and to the kills of a conversation. No app can resume a stream any more.
- *The page and `mobile`.* Only names changed, but for one test that now takes the replies' order from their `order`, and losses that are now exact.
- *PostgreSQL.* Its tests of a silent shard, a missed wake-up, a call in doubt and a wrong clock all have counterparts on replicas or the router. The import's tests still demand that the database is not written.
- *The rig that draws a new era at a restore* does what `resume` does, and the holds have tests of their own.
- *The simulator's bound on a log* grows only in the one new test that writes an oversized entry. The page's test of a revoked key now stops the inbox, so that its letter is still sealed before the news comes.
- *The black box's faults* are the same without the databases', and a hold of the inbox that is never restored counts as a fault. The week of floods keeps its bound of 2 in an ordinary test.

## A weight that returns from zero

Two commits changed a test after 7f3d2c9bd, and the sixth reader had written neither. It read them and the authorities' code, and ran only the checker's two tests of a first weight.

**25084c5f5: the old rule was wrong.** It held every weight that follows a zero to the relay's last weight, or 5,000 kbit/s. The manual of 81d37841 says that only of a relay that has left.
The authorities record the weights of each epoch that lists a relay, zeros too, so `approach` then starts the relay like a newcomer. 81d37841 has the same code.
The new rule adds only that case, with a newcomer's bound. It still holds an unlisted relay as before, and its test has both bounds to the kbit/s.

- **It checks less in that case.** A weight of 2,000, then 0, then 21% of the capacity now passes.
- **The promise's wording does not cover that case.** The README says that no weight "grows by more than 1.25 times an epoch", and `docs/promises.md` adds only that newcomers start small. An old relay's weight can pass through zero and be over 1.25² times as high two epochs later, which breaks those words as written. Only the design notes state the exception, and they have done so only since the failed run.
- **The authorities keep the limit as their code defines it.** `CheckGrowth` bounds each weight that is above zero in both epochs by 1.25 times, and all weights that start from zero by a quarter of the position. The failed run's 2,189 and 5,670 were 17 epochs apart, which is well within the promised rate.
- **Two gaps are as before.** The black box does not check that quarter. It also lets a listed relay go from zero back to a larger last weight, which the authorities never do.

**cdb28e256** adds an expected failure to `bench/bugs/open.txt`, and changes no test's cases or limits. It records a promise that is broken: transfers do not share a line with TCP behind a queue of 1 s.

## Not read

- The deleted tests of the package for PostgreSQL, and those of opening and sealing a database, were read by name alone. They are about standbys, promotions and keys, which have gone.
- Outside the sources' programs and the replicas, the sixth reader skipped changed tests whose numbers, comparisons and count of checks were the same. It also skipped helpers that were renamed or moved to another file.
- Any test that changed after 25084c5f5.

# Which mechanisms earn their place

## The problem

The congestion control was tuned against whole-network replays, which say that it works and not why. Of 214 branches, terms and
rules in `pace`, `link` and `flow`, switched off one at a time, 9 failed a test of their own package.

## Method

Each was switched off through a build overlay. `pace` was played against a seeded model of a line (`model_test.go`: a buffer or a
policer, random loss, jitter, CUBIC flows). Those that mattered little there, and doubtful ones of `link` and `flow`, were replayed on 28 small
networks, and in groups also on six of 16 relays. Paths differ from run to run, so a replay does not show an effect under about a tenth.

203 remained, and each failed a test. The tests add about 3 s. Those added later were switched off in the same way, and one that
changed nothing, chat's growing as TCP does, was deleted. Three have no test: how much an exit's kernel may hold unsent, small packets'
losses counting for the node as well as the link, and chat's being held on its senders' word, which only halves the worst loss of a test that passes without it.

## Deleted

Figures are means of two to twenty replays, with the rule and without it. A share is of a TCP flow's fair one. Rates are in Mbit/s.

| rule | where it should have shown | with | without |
| --- | --- | --- | --- |
| A floor at the fair rate for a queue | share on a trunk beside TCP | 0.96 | 1.09 |
| Chat's capacity is at least bulk's | every figure of the model | the same | the same |
| A new round after a pause, and forgetting its queue; loss after three later packets; a late packet clears its round's losses; held when the window is nearly full; held by the path and not by a grant; inbound bulk is held when its intake is full. All off together | 5% loss; 5% reordering; `peak` at load 0.8 | 16.6; 17.4; 69.7 | 16.6; 17.4; 69.3 |
| A grant outlives its 400 ms while the link is held | middles behind deep buffers (one run) | 2.1 | 2.7 |
| A node's chat counts as held only under strain | a trunk at three times its chat | 2.4 | 2.5 |
| In a jam, any arrival restarts the timeout, and surveys stay short; no halving at the first timeout beside TCP | share beside TCP in a 1 s buffer (one run) | 0.87 | 0.85 |

That saved as many lines as the faults below took. The rest is not slack: a smaller transport needs another design.

## Wrong guesses

Three more showed nothing when switched off alone, were deleted, and came back.

- **Timing by late packets.** No short replay needs it. Without it a transfer over 20 kbit/s ended early, and 80 s of threefold chat at
  an entry with a 3 s buffer carried 0.6 to 1.3 Mbit/s in place of 2.3, with 21 to 34% resent.
- **A loss cuts only a held sender,** and **no cut where the queue has answered.** Each covers for the other. With 2% loss and 30 ms of
  jitter a client carried 17.2 Mbit/s without either one, and 11.1 without both.

## Faults found

| fault | cause | mend | before | after |
| --- | --- | --- | --- | --- |
| Four circuits starved beside four TCP flows on a trunk | A dip in TCP's queue restarted the wait for a standing queue, and passed a retest. The entry also took the queue in its middles' acknowledgements for its own line's | Hysteresis; a retest must empty the queue; the mean wait of all inbound bytes bounds the voters' | 0.6 to 3.9 Mbit/s; 5 of 14 runs under a third of a fair share | 2.2 to 2.9 in 20 runs |
| A lone link's queue swung from nothing to 190 ms every 1.2 s | It had doubled its rate before the queue showed | Just after a full line it stays near what is delivered | p90 of 189 ms in the model | 92 ms |
| 24 senders into one policed line lost a fifth of their packets | The policer's burst hid a rate of 2.5 times the line's | At most 1.3 times what is delivered, after a loss without a queue | 16 to 27% | 7 to 16% |

## Still weak

[bottlenecks.md](bottlenecks.md#left) has the list.

## Each mechanism's test

### `internal/transport/pace`

| mechanisms | test that fails without each |
| --- | --- |
| Ceiling at the bandwidth setting | `TestRatesStayWithinBoundsWhateverPeersReport` |
| Shrinking to what is delivered; guard against one bad round | `TestOneBadRoundTakesAtMostHalf` |
| Draining below capacity; shrinking by the queue's excess; room for an unheld sender, and its end under pressure; drift back of an unused rate | `TestASenderWithLittleToSendKeepsRoomForBursts` |
| Smoothed delivery; slow growth after a full line; growth by the room in the queue | `TestAHiccupCostsLittle` |
| Window; at most double each round trip; growth bounded by delivery | `TestANewLinkDoublesItsRateEachRoundTrip` |
| Faster growth on an empty queue; little headroom behind a policer | `TestALineIsFoundFollowedDownAndFoundAgain` |
| Little headroom just after a queue; a queue ends the policed state; competing needs a queue | `TestAFlappingLineIsUsedWhileItIsWide` |
| Loss shows a full line; policed state; accelerating growth | `TestTheFirstSecondsOnANarrowLineLoseLittle` |
| Cut for a loss, only if held; any loss behind a queue counts; TCP's cut; a slower circuit's longer target | `TestALossCutsOnlyASenderThatUsesItsRate` |
| Competing after an overflow; no cut where the queue has answered | `TestAQueueAndItsOverflowCostOneCutAndNotTwo` |
| One cut a round trip; additive step; lower threshold when policed; learning loss only on an unfilled line | `TestSendersComeToShareALineByTheirCircuits` |
| Learning loss while unheld and after a cut; cut shared among circuits; least growth; threshold that scales | `TestRandomLossAndJitterAreNoCongestion` |
| Allowing for a standing queue; getting the rate back; retest, at half the rate and window; CUBIC's growth | `TestNeitherSideStarvesBesideTCP` |
| Only a delivered rate is given back; no guard under heavy loss; growth while competing; losses stop acceleration | `TestACrowdDoesNotTakeItsOwnQueueForTCPs` |
| Chat's own target, rate and window; chat's queue is not TCP's; no shrinking far below delivery | `TestBulkGivesWayBeforeChat` |
| Loss filter: prior, average, margin, threshold | `TestSteadyRandomLossSeldomPassesForCongestion` |
| Loss filter: cap, clipping, forgetting | `TestLossOnTopOfRandomLossIsCongestion` |
| Loss filter: small samples | `TestAFewPacketsShowOnlyALittleLoss` |
| Standing queue: unmeasured rounds, margin, hysteresis, restart on a fall, patience by length | `TestOnlyAQueueThatBackingOffDoesNotDrainIsAnothers` |
| Standing queue: allowance, dips in a retest, its end | `TestAnothersQueueIsPutUpWithUntilItHasGone` |
| A retest's rate: from what was sent, and its least | `TestARetestHalvesWhatWasSentButStallsNobody` |
| A queue that falls ends a retest | `TestAQueueThatFallsInARetestWasOurOwn` |
| Regaining a cut in a deep buffer | `TestBesideTCPACutIsSoonRegained` |
| An overflow slows chat that is held | `TestChatSlowsForABufferShorterThanItsTarget` |
| A node's floor | `TestANodeKeepsRoomForItsAcknowledgements` |
| No policer after a queue, or beside TCP | `TestTheLastLossesOfAnOverflowAreNoPolicers`, `TestLossBesideTCPIsNoPolicers` |
| A policer's remembered rate | `TestSendersComeToShareALineByTheirCircuits`, `TestACrowdDoesNotTakeItsOwnQueueForTCPs` |
| Poll: lower quartile | `TestAFewLyingPeersCannotSlowANode` |
| Poll: one vote each, the shortest, from a bounded number | `TestAPeersShortestWaitIsItsVote` |
| Poll: quorum | `TestTooFewPeersHaveNoSay` |
| Poll: one loss a second, unless many lose | `TestLossesCountOnceASecondUnlessManyPeersHaveThem` |
| Poll: late packets | `TestAPacketThatWasOnlyLateIsNoLoss` |
| Poll: acquittal by all traffic | `TestAQueueThatLittleOfTheTrafficMeetsIsNotTheNodes` |
| Grants: part of the spare room, more for the held, forgetting | `TestANewSenderGetsOnlyPartOfTheRoomAndAHeldOneSoonAllOfIt` |
| Grants: a bound on the word held | `TestClaimingToBeHeldTakesLittleFromOthers` |
| Grants: max-min filling | `TestIntakeIsMaxMinFair` |

### `internal/transport/link`

| mechanisms | test that fails without each |
| --- | --- |
| Node's outbound controller, its held flags, its losses; shed share | `TestANodeSlowsForALineThatAllItsRelaysShare` |
| Node's inbound controller and its held flags | `TestANodeWhoseSendersHaveMoreKeepsNoRoomInItsGrants` |
| Only relays vote | `TestUsersCannotSlowANode` |
| Grants; bulk gets what chat leaves | `TestSendersShareTheirPeersLineByItsGrants` |
| Bulk's least grant | `TestChatThatNoGrantHoldsBackLeavesBulkEnoughToLiveOn` |
| Cautious start; memory and expiry of a grant | `TestALinkWithoutAFreshGrantStartsCautiously` |
| Overload from lateness | `TestANodeThatReadsLateIsOverloaded` |
| Overload from held chat; chat's limit, and its debt forgiven | `TestChatsLimitEndsAnOverloadAndLeavesTheLineToBulk` |
| Link's controller | `TestALinkSlowsForALineOfItsOwn` |
| Link's window | `TestALinkWhoseAnswersAreLateSendsNoMoreThanAWindow` |
| Start at the peer's capacity | `TestAFastRelaysLinkStartsFast` |
| Client's longer target | `TestAUsersLinkAllowsForMoreDelay` |
| Outage excuse; one run of losses; a second outage | `TestOnlyRareOutagesAreExcused`; `TestAnOutageThatIsFoundBitByBitIsStillOne`; `TestTwoOutagesTogetherAreStillRare` |
| Small packets bound random loss, and a ping after each loss | `TestLossThatSparesSmallPacketsIsNotRandom` |
| A client link's first window | `TestAUsersLinkSendsLittleBeforeItsFirstAnswer` |
| Budget of early resends; none for a lossy link | `TestASuddenQueueCostsFewResends`; `TestALossyLinkResendsALonePacketAtOnce` |
| Chat's part of a full node's rate | `TestChatKeepsItsPartOfALineThatTheNodeSlowsFor` |
| A write to a destination takes the turns that it is worth | `TestAnExitsOwnTCPDoesNotStarveItsCells`, in the replay |
| No losses count while the node is cut off | `TestANodeThatWasCutOffKeepsItsRate` |
| A pause is no round trip | `TestMiddlesCarryAgainSoonAfterAPause`, in the replay |
| Warnings of lag, either way; their rate and their end | `TestANodeBehindAQueueWarnsEvenItsIdlePeers` |
| One vote on lag for each peer; leeway for a late packet | `TestOnePeersQueueEarnsOnlyThatPeerLeeway` |
| Lag behind an exit's TCP, and from reading late | `TestANodeWarnsWhenOtherTrafficCrowdsOutItsPackets`, `TestANodeThatReadsLateWarnsAndExcusesItsPeers` |
| Early end of a round; frequent outages count | `TestAFastLinkThatMeetsAPolicerStopsAtOnce` |
| Rounds wait for four packets | `TestALinkWithFewPacketsStillSeesItsQueue` |
| Fewer show no queue | `TestJitterOnASparseLinkIsNoQueue` |
| Unless it is long | `TestALongQueueCountsEvenOnASparseLink` |
| A probed packet's loss counts | `TestTheLossOfALonePacketIsCounted` |
| Trains, saving up for them, and their two time limits | `TestBulkLeavesInTrainsThatThePathTakesQuickly` |
| Trains shorten and lengthen | `TestTrainsShortenOnAPathThatDropsThem` |
| Long turns on a fast node | `TestAFullNodesTurnsKeepTrainsWhole` |
| Waiting for overtaken packets, with slack | `TestReorderingIsNoLoss` |
| No timeout before answers are read | `TestAnswersThatLieUnreadAreNotTakenForLost` |
| Probes back off; no bulk into a silence | `TestASilentPeerIsSentLittleAndEverLessOften` |
| Little chat into a silence | `TestChatGoesIntoASilenceOnlyAFewCellsAtATime` |
| Later probes are pings; giving up a cell, but not a client's | `TestOnlyALinkWithOtherWaysRoundItGivesUpACell` |
| More patience for a peer that is heard | `TestAPeerThatIsHeardGetsLongerToAnswer` |
| Least number of probes | `TestALinkOutlastsAFewProbesHoweverShortItsPatience` |
| Rescue takes queued cells away | `TestRescuedCellsLeaveTheirQueue` |
| Chat before bulk; bulk's owed share | `TestChatLeavesBulkEnoughToLiveOn` |
| Pacing the line; weights of legs, users, chat and measuring | `TestLinksShareTheirNodesLineByCircuits` |
| Pacing chat, acknowledgements included | `TestAcknowledgementsComeOutOfChatsPartOfTheLine` |
| Chat's burst | `TestASmallMessageDoesNotWaitForASmallGrant` |
| Telling sources of a held link; its backlog allows for a first grant | `TestALinkSaysWhenItHoldsBulkBackAndForHowLong` |
| Held ends with a full bucket | `TestALinkThatWaitsOnlyForItsNodeIsNotHeld` |
| Chat's and bulk's memory | `TestALinkThatCannotSendHoldsOnlyPartOfTheMemory` |
| Bound on cells in flight | `TestALongPathHoldsOnlyPartOfTheMemory` |
| Round robin, new flows first | `TestCircuitsTakeTurnsAndOneThatHasSatOutGoesFirst` |
| Chat's meter | `TestACircuitThatFloodsAsChatGoesAsBulk` |
| A busy circuit's chat gets part of a line; not of a full one | `TestBusyConversationGoesAheadOfTransfers`; `TestBusyConversationsThatFillAnExitLetNewcomersIn`, in `lab/replay` |
| Grants drain a queue in a full inbound line | `TestChatMeetsLittleQueueAtAFullExit`, in `lab/replay` |
| Order of a circuit's last cell | `TestALinksOwnCellFollowsItsCircuitsChat` |
| Timing a round trip by late packets | `TestCloseDeliversOverASlowLink`, in `lab/circuittest` |

### `internal/circuit/flow`

| mechanisms | test that fails without each |
| --- | --- |
| Window, and its shrinking | `TestTransferKeepsTheNarrowestHopBusyWithAShortBacklog` |
| Growth, only when full | `TestWindowGrowsOnlyByWhatItProves` |
| Closing in a jam; reopening | `TestWindowOfAConversationClosesInAJamAndOpensAfterIt` |
| Timing the lines with a chat cell | `TestTransferPutsUpWithAQueueThatChatMeetsToo` |
| No ping for a leg that was only late | `TestALegThatWasOnlyLateIsNotTested` |
| Credit within the cache's share | `TestAnExitShortOfMemoryDoesNotFillItsLineWithCellsThatItDiscards`, in the replay |
| An upload keeps its class at the exit | `TestAStreamIsReadInTheClassThatItCameIn` |
| Reset after a pause | `TestWindowStartsAfreshAfterAPause` |
| Halving at a timeout | `TestATimeoutHalvesTheWindow` |
| Cached cells are not in flight | `TestAGapDoesNotStopTheCellsBehindIt` |
| A run or a backlog is bulk | `TestASlowTransferIsBulk` |
| Resending every gap, and then the next ones | `TestAllGapsAreResentAfterOneTimeoutAndNothingElse` |
| Nothing beyond the last gap | `TestCellsThatNoneHasPassedAreNotResent` |
| Lost tail | `TestALostTailIsResentWhole` |
| The blocking cell goes as chat, but not in a jam | `TestTheCellThatHoldsUpAllOthersPassesBulk` |
| Backoff; pings at timeouts, rarer in silence; copies after three | `TestChatIntoASilenceBacksOffAndThenTakesEveryLeg` |
| Ping budget, by slowness and jam | `TestPingsGrowRarerAsThePathGrowsSlower` |
| No pings or whole tails in a jam | `TestTimeoutsInAJamAddLittleToIt` |
| Jam, on two legs' word, blames no leg | `TestSilenceInAJamIsNoLegsFaultAtFirst` |
| Or a lone leg's | `TestALoneLegsJamIsBelieved` |
| It excuses only a few timeouts | `TestMiddlesCannotFeignAJamForLong` |
| It pardons a leg | `TestALegThatWasOnlySlowIsPardoned` |
| Memory of the slowest leg | `TestAQuickLegDoesNotHideASlowOneFromTheTimeout` |

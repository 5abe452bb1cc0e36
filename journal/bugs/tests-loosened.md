# Tests were loosened after they failed

Status: fixed. The bugs that the old tests show stay open under their own names.

**Found by** the review of the project's history (K67 to K71). A model that wrote none of the changes judged them.

**Cause.** When a design changed or a seed failed, the test was fitted to the result.

**Fix.** Unless the old test was wrong and the new one is as strict, the old one is back. If it fails, it is a known bug's test beside the present one.

## Back as ordinary tests

| Test | Verdict |
| --- | --- |
| `TestAnOutageShowsOnlyOneOfAUsersEntries` | The old one wrongly forbade a beacon to be the second entry by chance, but 4 of 12 was far too lax. The second entry is now too light to be drawn, and no user may show it. Those users begin with stored entries, so `TestAnOutageInAUsersFirstRunShowsOnlyOneOfItsEntries` has 48 who draw theirs. At most 6 may show the second by chance, and 0 to 2 did on 16 seeds. |
| `TestAFoundingSurvivesFalseClaims` | Tenfold claims are back for both kinds of founding, and pass on the default seed. |
| `TestARiseInEveryonesChatMovesNoShare` | It passes as it was. |
| `TestBusyConversationsShareAFullExitBothWays` | It judges one play again, which passed on 60 seeds. |
| The black box: a reply that repeats after a warning | It broke the rule again, since a warning mends nothing. The present rule allows it beyond 64 items, and the strict form is the test of [replies-repeat](replies-repeat.md). |
| The black box: errors in a power cut | The old rule was wrong about a failed disk. The excuse also covered an expiry or a fork, and no longer does. |

## Back as tests of known bugs

| Test | What it saw | Bug |
| --- | --- | --- |
| `TestKnownBugFeignedMovesGetDrawsAtOnce` | 7 entries in the first hour, where 5 were allowed | [steering-remains](steering-remains.md) |
| `TestKnownBugLiarsPutOffTheSeed` | Liars change the state while the seed is drawn. | steering-remains |
| `TestKnownBugFalseClaimsWinAnUnnamedFounding` | On some seeds a cheat's line counts 59 times. | [cheats-gain](cheats-gain.md) |
| `TestKnownBugAThirdOfUnnamedWitnessesLie` | Victims keep 0.52, not 0.67. | cheats-gain |
| `TestKnownBugWildClaimsCutANamedFounding`, which is new | With witnesses and thirtyfold claims, honest lines count 0.84, not 0.95. The cheats gain nothing. | [load-uneven](load-uneven.md) |
| `TestKnownBugANewcomerTakesOverEightEpochs` | 9 epochs | load-uneven |
| `TestKnownBugDrillsHoldChatBackAgain` | Lasting chat is held back in every fourth drill, not once. | [waits-under-overload](waits-under-overload.md) |
| `TestKnownBugOneDrillDelaysChat` | A drill adds over 400 ms on 1 seed of 60. | waits-under-overload |
| `TestKnownBugSuddenBottlenecksMoveCircuits` | 20 circuits move in `entry-deep-uploads`, the one case that was run. None ends. | waits-under-overload |
| `TestKnownBugChatStaysOnLossyUDP` | The 27th run is not on TLS in time. | waits-under-overload |
| Since the fix, `TestATextThatMovesIntoASlowInboxIsNotGivenUp` | `send` gave up on a text that moves slowly behind the exit. The old test was right, and its replacement covered only the source's own line. | [command-timeouts](command-timeouts.md) |

## Left as they are

| Test | Why |
| --- | --- |
| `TestANetworkThatBlocksEntriesLearnsOnlyTheFirst` | The old one counted as a mark a list that follows from the first entry and the consensus alone. The bounds on all else are tighter. |
| The black box: a withdrawn reply after a loss | The old rule compared numbers that a restore changes. The new one allows no more withdrawals than the source has forgotten replies. |
| The black box: a gap over what was read from another copy | Those messages were read, so nothing was lost. The rule is stricter about numbers that are lost twice. |
| `TestIdleData` | The old one multiplied 2 kB that are sent once by 120. The bound is the same. It was not run again. |
| `TestTwoOutagesTogetherAreStillRare` | The old upper bound was the very value that the rule allows. The lower bound, which is the test's point, is the same. |
| The simulator's attackers, on seed 1 | The bounds are the same or tighter, and a failure can be repeated. Seeds 2 to 5 pass too. |
| `TestNoRelayLearnsBothEnds` | It dials again if a busy machine has made the exit seem lost. It must still get each refusal, and its searches are the same, over more traffic. |
| `TestEachStreamDrawsItsOwnExitOnce` | It has moved to virtual time, with the same public calls, counts and assertions. |
| `TestCrowdOfNewcomers…` | It was not loosened, and passed on 40 seeds. |
| The app in `TestTheOutboxStepsLoseAndRepeatNothing` | It follows the manual's new steps, under the same load and assertions. The old app still passes. No test takes the steps through `ErrInboxLost`. |

## Later changes

Another model, which wrote none of these changes either, judged them. A *planted fault* is an edit to the product in a scratch copy.

| Test | Verdict | Now |
| --- | --- | --- |
| `TestABookmarkStaysSmall` | Its first bound, of 256 stretches, was wrong, since it made a service act twice. The bound of 1,000 bytes was not, and neither 2,000 nor 1,250 is as strict. | The test has the old bound again, and a Bookmark keeps to it ([bookmark-has-grown](bookmark-has-grown.md)). |
| The two `TestAStreamKeepsItsPlace…` | The test that they replaced was wrong, since it demanded that a hostile entry can keep a stream. Both fail without heirs. But the bound on a middle counted an entry's circuits, and so compared 0 with 0. | A middle's legs are bounded too, from the middle of the first term, by when it is really full. A planted fault that lets it grow from 99 to 221 passed before, and now fails. Seeds 1 to 12 pass. |
| The black box: a message that is saved anew, and a source that starts over | The old rule was wrong only with several databases. On real processes, a service whose cursor was the other database's got such a message with no `unknown_cursor`. The excuse covered a whole store too, where it is not needed. | It holds only with `--spread`. The old rule is back elsewhere, and passes on a run of 300 s with 961 losses told. Three runs with `--spread` did not use the excuse either. |
| The black box: a gap in an older copy | The old rule was wrong, since the source cannot be told before it connects. One that goes on untold still breaks the rule. This was judged by reading. | Unchanged. |
| `TestACommitThatTimesOutCostsOnlyTime` | It replaced no test, but it is weak. Its reply stalls before it has written anything. It passed twice with a planted fault that takes a commit which timed out for done. | `TestAReplyWhoseOwnCommitTimesOutArrivesOnce` holds the commit or its answer, before and after the retry. All three cases fail with that fault. |
| `TestKnownBugCutOffQuorumUnlists` | The old one was right and now passes, so the new one rightly shows what is left. No test shows a quorum that still hears half of the capacity. | Unchanged. |
| `TestACutOffQuorumKeepsTheOthersListedForAWhile` | It gained a case and lost nothing, and both cases fail without the wait. But it timed only the first authority, and did not take over the old known bug's check of the consensus. | It watches all three authorities and the consensus. |

One run of the black box with `--spread` and `--hang-ups` broke the rule `reply`, and the rule was right. After a restore of the inbox and of a source's own state, 64 messages without receipts came again under new numbers and IDs, and the service answered them twice. The rule stays as it is.

**Cost.** One more test, which waits about 12 s for PostgreSQL.

## The replicated inbox's tests

| Test | What had been done | Cause, and mend |
| --- | --- | --- |
| `TestAMarkPrecedesWhateverDependsOnIt`, `TestFlightsAndRecordSizes` | They were dropped from the rerun on replicas. | The first was right. After a failover, a search for replies that found none still sent the source a mark. It failed 4 of 40 runs under `-race`. Such a search now sends nothing, and both passed 250 runs. |
| `TestNobodyOnTheOtherMachinesNoticesAFailover` | Under `-race` it waited for 3 rounds in place of up to 36. | The full workload took 57 of its 60 s on five cores. The race detector maps its shadow memory anew for each large allocation, which `GORACE=clear_shadow_mmap_threshold=100000000` stops. It then takes 38 s, and no longer runs beside the package's other tests. |

# Tests that failed by chance

## The problem

A test in the exact build gives one answer for a commit, but any change to the data plane gives it a new run. So a test that fails on one seed in fifty
will fail some unrelated change. The link tests failed on 8 of seeds 1 to 100, and a few tests in real time had failed once with nothing to go on.

## How they were found

- `-seed 1-100` plays a package's tests on a range of seeds.
- Each property test ran 5,000 cases in place of 100, with `-rapid.checks=5000`.
- The packages that run in real time ran four times on two cores of a busy machine. A test whose time was near its limit counted as failing.

## Faults in the product

| Seen as | Cause | Mended in |
| --- | --- | --- |
| A lone link kept a queue of 200 ms, on 2 seeds of 100 | Its own queue hovered at the target for 1.5 s, and it took that for a queue that TCP keeps full. | `8701806` |
| One of 400 links never opened | Its id was one of another link's 48 spare ids, and the entry ignored the handshake. | `213aebc` |
| Chat stayed on UDP that lost 45%, in 13% of runs | A second with five packets often lost too few to count, and began the count anew. It is now 2.7%. | `3a71913` |
| Liars changed a reading, in one case of about 3,700 | A lie within 15% of the middle tied with the honest votes, and an honest one was dropped in its place. | `33228e6` |
| `TestBlockedUDP` took 57 to 60 s of its 60, in half of all runs | A route that began on TLS waited a minute before it tried UDP. And an idle entry counted as tunnelled for a minute after its circuit had left. | `be3f957`, `7719689` |

A handshake can still draw one of the eight ids that a live link has shown. At an entry with 2,000 links, that is about one dial in 250,000, which then goes to the other entry.

## Faults in the tests

Only the last has a new bound, and only the lossy chat may now miss in some of its runs.

| Test | What was wrong | Now |
| --- | --- | --- |
| `TestSendersShareTheirPeersLineByItsGrants` | One train more or less in one second is 3% of the rate. | It measures 3 s. |
| `TestANodeSlowsForALineThatAllItsRelaysShare` | The mean queue of 8 s was 323 ms, give or take 13, against 350. A gauge was read at one instant. | It measures 24 s, or 96 s behind a policer, and takes the median of 11 readings. |
| `TestOnlyRareOutagesAreExcused` | The estimate saws, and 5 s can be one tooth. | It measures 2 minutes. |
| `TestProbesDoNotGrowWithTheLinksThatWait` | It took for granted that every link had opened. | It waits until they have. |
| `TestTryingTLSCostsLittleWhereTheWholePathIsBad` | All five runs lost the same packets, so UDP alone was one lucky run. | Twelve runs have their own losses. |
| `TestUDPThatHalfWorksGivesWayToTLS` | It had the same single pattern of losses. | Lossy chat has five runs, of which three must be on TLS in time. No run may pause for 5 s. |
| `TestRacesWithEarlyDataLoseNothingAndSaveARoundTrip` | The run without early data sometimes found its links open. | It compares the slowest of three. |
| `AttachmentResumes` | Its bound left out 21 kB of early data. It passed only because it overstated what was left to send, by up to 1.6 MB. | It takes the true offset, and allows for early data. |

## A second sweep

The packages with seeded tests played seeds 301 to 320, and after the mends 401 to 420. The simulator's and the survey's tests take `-seed` too.

| Seen as | Cause in the product | Mended in |
| --- | --- | --- |
| `trunk-queue-chat` carried 0.73, on 2 seeds of 60 | The exit [took a trunk's queue for its own](bottlenecks.md#an-exit-that-slows-for-a-trunks-queue). | `bbd3be3` |
| `TestASoundPathOpensNoTunnel`, on 3 of 60 | One lost packet is a fifth of what chat sends in a second, and three such seconds started a trial of TLS. | `8208e92` |
| `TestLoadRaisesNoVote/loss=8`, on 1 of 32 | Both copies of a drill's call had to be resent, so the relay started late, in two drills in a row. Starts that are 200 ms late fell from 17 in 3,456 to 1. | `81754a3` |
| `TestCrowdOfNewcomers…`, on about 1 of 70 | The crowd's first flights overflowed the exit's line, by 220 packets in the failing run and 120 to 160 in another. Since chat's burst fits a slow peer's line, the worst median of 100 seeds is 0.53 s, against a bound of 0.7. We did not bisect that. | probably `5b9b6bf` |

| Test | What was wrong | Now |
| --- | --- | --- |
| `TestAFoundingSurvivesFalseClaims/unnamed`, on 8 of 80 | It lay on the line at which a founding stops believing claims. On the other side the cheats' claims outweigh the rest, which a private network does not bound: with 120 identities they won on all of 60 seeds. | The boasts are thirtyfold, and not tenfold. The bounds are the same, and it fails without that rule. |
| `TestARelayFollowsAThrottledLineDownAndUp`, on 3 of 40 | Its p99 was the second slowest of about 170 messages. | It pools three runs. |
| `TestTheSimulatorVotes…/competing_TCP`, on 1 of 40 | One run's votes vary by 4%, against a bound of 10%. | It takes the mean of three runs. `TestLoadRaisesNoVote/tcp=1` takes two. |
| `TestRacesWithEarlyData…`, on 6 of 20 | One successor in ten has a further link to open, and it compared the slowest runs. | It compares medians of nine, and asks for 200 ms in place of 150. |
| `TestTwoOutagesTogetherAreStillRare`, on 4 of 120 | Its upper bound was exactly the value to which an estimate may grow. | That bound is 5% higher. |
| `TestIdleData` | It counted what a new circuit sends once, about 2 kB, as if that came every 12 minutes. After [the product's mend](idle-phones.md#two-reports-a-heartbeat) it so read 2.00 MB a day. | It starts after the first heartbeat, and reads 1.78. |
| `policed-uplink.sh` | It bounded what the host's TCP repeats in a trial of TLS. | [It bounds the trial's length](tunnel.md#a-trial-behind-a-policer), which is looser. |

## A sweep on a crowded machine

The packages that run in real time ran side by side on eight cores, with pauses of up to 0.4 s, while all tests ran in a loop beside them. The load reached 200 on 32 cores, and the disk was the narrowest place.
No failure showed lost data or a wrong answer.

| Test | What was wrong | Now |
| --- | --- | --- |
| `TestAFoundingWaitsIfItsWitnessesAreTooFew` | All relays published at once, and drills begin when the witnesses are reached. With five others still missing, the witnesses are enough: the survey then founded the network on all of 2,000 seeds, and on none with every relay. | The others are reached first. |
| `TestVolunteers/cap_and_quota` | It read the status between the relay's stop and the next plan, which adds the last 2 kB. And 2% of its quota was 0.16 s of traffic, which a pause used up in 2 runs of 48. | It waits for the next step. The quota is 6 MB, of which 5 are spent at the start, so the same 2% is a second. |
| `TestRelaysComeChangeAndGo` | The newcomer was not listed in a minute. With epochs of 1 s, a drill is left out if agreement takes over 1.75 s. That cause comes from reading the code. | Epochs last 4 s, which allows 4.75 s. Drills are as far apart as before. |
| `TestTheTestnetsPageSaysWhyInABrowser` | Its founding, which takes under 10 s on an idle machine, took over a minute. | It waits as long as `testnet up` does. |

A model that had not written these changes checked them. The quota's 2% is now 120 kB and not 20, so a fixed overshoot of 60 kB would pass, but one of 5% is still caught.

These were not mended.

- Three fault tests passed their minute at such loads: `TestAFullStoreGetsItsSpaceBack` as it filled its store, the tests with a standby while a crashed PostgreSQL synced its files, and `TestSourceIsToldTheTruth/many_files…` in its first 64 uploads.
  We raised their limits, and the checker rejected that: with stalls put into the product, two of them no longer failed. The old limits are back.
- A plain dial fails as "the exit relay does not answer" if the whole test process stops for about half a second while it is under way. That is the rule for a silent exit, and any test that dials once is open to it. With pauses of up to 1.5 s, `TestProxy` failed so in about one run of 25.
- `TestAnIdleStreamsWatcherHearsThatItsInboxIsDown` once saw "the consensus is out of date". With epochs of 2 s, a relay refuses a build that comes 0.75 s after its epoch.
- At the worst load, `TestNoRelayLearnsBothEnds`, `TestTheProcessKeepsToItsMemory` and many of the authority's tests ran out of time. They were not traced further.

## Five more

- `TestNobodyOnTheOtherMachinesNoticesAFailover` ran out of its minute in four runs of many packages, with every source at a like count. It needs about 110 echoes in turn, each of several synced commits, and other packages' tests filled the disk's queue. Alone it took 17 s, on cc7f4c5d and since, and 11 s in memory. Beside other tests its folders are now in memory. A second reader found that less strict, since syncs are then free, so CI also runs it alone on the disk, unchanged. Our first guess was a stall behind the compiler's writes.
- `TestPeakMemoryWith6000Relays` once read 26.2 MB on 12 cores. The peak grows with the machine's cores. The medians of nine runs with 2, 12 and 32 were 21.9, 22.8 and 24.2 MB, and cc7f4c5d's 21.3, 22.6 and 23.9. So the fixes have added about half a megabyte. The 3 MB that the upload added in the failed run were [its window](bugs/stalled-upload-takes-memory.md).
- `TestThreadsFollowTheReadersLoad` needed three quarters of a core, and failed beside three busy loops on one. It now counts two seconds of the reader's work as one period's, and passes there.
- `TestADamagedReadingOfTheClockDelaysTheRetentionOnce` once found no table with its random boot ID. Compression had probably joined one end to its neighbour, so it now looks for the middle. 270 runs did not show the failure again, so that cause is a guess.
- `TestSource/forget_leaves_nothing` expected a stalled `send` to outlast its conversation, but that now ends by itself once it is forgotten. The test also stalls a `send` of another conversation.

## On a host that takes half of the CPU

Two runs of CI failed while the host stole 40 to 50% of the cores' time. In both, transfers of 1 to 32 MB in the library's tests ran out of their minute, and in the first, which shared the machine, so did eight other tests and scripts.
That fits [relays that shed files on a full and paused machine](bugs/waits-under-overload.md), though we did not trace it. The library's tests passed twice on their own in between.
CI had put 14 packages on 12 cores, beside all its other steps. It now gives 10 packages 26 cores, before those steps. No test's limit changed, and the tests can still fail on such a machine if it is also full.
In a third run `TestABackupChangesTheNumberOfMachines` ran out of its minute, while over a hundred threads waited for the disk. So CI's tests now keep their files in memory, apart from the step `alone`. That makes their syncs free, which is less strict, and nobody else has checked it.
Under the race detector that test and the failover's ran out of time once more, beside 25 others or nine packages. The first takes 15 s alone. The inbox's tests now have that step to themselves, six at a time.

`TestWhatIsForgottenCountsAsLacking` demanded that an old file be forgotten, which [is mended](bugs/old-key-doubles.md). The tests of former state folders gave a dial 100 ms to draw its entry, and now dial until it has. `TestAFailedEarlyDialSaysWhetherItsBytesMayHaveArrived` failed again, so its consensus was not the only cause. It was told, truly, that bytes written to a dead line had not arrived. It now sees them arrive first. Nobody else has checked those three changes.

## CI's steps in a loop

The steps `test`, `race_core` and `race_inbox` ran side by side on 14 cores that other work shared, at loads of 30 to 145 on 32 cores. The detector's own crash has [an entry](race-detector.md).

| Seen as | Cause | Now |
| --- | --- | --- |
| `TestTheLargestTransactionIsTaken…/small` had no leader for a minute, in 2 of 2 steps | The product. A log's file was rewritten whenever it was over twice the log's limit, even if it held nothing but one entry of that size. So each step wrote 32 MB again, and a slow group never finished an election. Replicas with little memory have small limits too. | The file is rewritten only if it is also twice its entries. Of five runs at once on three cores, all had failed, and all pass in 8 s. |
| `TestWhatAMachineMissed…` saw a source connect again, in 4 of 550 runs | The product. A ban was withheld as "busy" from a repeated batch that had no message to be in doubt about. Our first guess was a call that the cut had caught. | Such a batch hears of the ban at once. |
| A data race in `oneOfSeveral` | The test changed a setting while its inbox served. | It does so before. |
| `TestNobodyOnTheOtherMachinesNoticesAFailover` ran out of its minute under the detector, with every source at 81 to 131 echoes | The test bounded the sum of 36 waits. | Each wait may last 30 s. The step `alone` keeps the minute for the whole too, so only there does an even slowness fail it. |
| `TestTooManyTipsToProve…` and `TestARestoreBringsBackWhicheverFilesAreLost` ran out of their minute under the detector | One minute held 257 letters, which take 34 s of CPU there, or 32 restores. | Each 64 letters, and each restore, have a minute. Nobody else has checked these two. |

The runs followed the main branch, so few were of the same commit.

| Step | Runs | Passed | The last that passed in a row |
| --- | --- | --- | --- |
| `test` | 12 | 10 | 8, against a goal of 10 |
| `race_core` | 6 | 3 | 2 |
| `race_inbox` | 4 | 1 | 1 |

One run of `test` failed because its build cache was deleted. The other failures are in the first table.
On two shared cores, `go test ./...` took 29 minutes at 79e28e0c9, and no package took over 365 s of its default 600. One test of the replay failed there, as it had in CI, and is mended.

## Still open

Seeds 401 to 420 passed in `lab/replay` and `internal/transport/link` at `48363fa`. These are left.

- Two tests in `lab/circuittest` [have since been traced](bugs/tests-fail-by-chance.md).
- `ThreeTimes…/carrier-deep-downloads` carried just under its 0.85 on one seed of 64. Its queue overflowed again 50 s into the run.
- With `-every-bottleneck`, and each case played alone, all 63 bottlenecks pass on seed 1, but 8 of the 126 runs on seeds 2 and 3 fail. At `bf47de4` it was 11 of all 189. The worst is `trunk-deep-uploads`, at 0.61.
- `policed-uplink.sh` kept TLS in one of 105 runs, on a busy machine. [The rule has since been found](bugs/tests-fail-by-chance.md).
- `TestExitProcessKeepsToItsMemoryUnderHostileClients` failed in 4 of 66 runs with about ten copies on seven cores, since its new user was refused for load. We did not trace the refusal. To let that user redial would have passed, but could hide a fault, so the test is unchanged.

## Wrong guesses

- That a trial of TLS left a lossy link at TLS's low rate. Starting the rate anew made it worse. UDP alone has the same two outcomes at 10% loss:
  of 60 runs on a line of 2 Mbit/s, 38 carried over 1.4 Mbit/s and 12 under 1. The controller takes at most 8% of loss for random.
- That the route's first pause was the whole cause of the slow `TestBlockedUDP`. The test was as slow without it, until the status was mended too.
- That the failure among 400 links came from the limit on handshakes from one address. None had been shed.

## After 67f89e29

| Seen as | Cause | Now |
| --- | --- | --- |
| `TestProxy/isolation` saw two exits | The product [took its own pause for a silence](bugs/own-pause-accuses.md). | Mended. |
| `TestRelaysComeChangeAndGo` heard one authority | Probably the product, which [gave slow authorities too little time](bugs/slow-authorities-called-silent.md). | Mended, though the failure itself was not seen again. |
| `TestCircuitsOutliveEntriesThatDieForGood` failed on many seeds | The product [asked no other relay](bugs/unlisted-entries-delay-a-move.md). | Mended. |
| `TestUploadsUnderWayHideNoLostFile` met a loss, and later hung | The test made its backup once the uploads had connected, so a late welcome could give one a mark that the restore took. Our first guess was its sleep of 2 s, and a gate in its place turned the failure into a hang. | It waits for the welcomes. With those delayed by up to 60 ms, 59 of 200 runs failed before, and none after. [Another model has checked that](tests-replaced-after-67f89e29.md). |
| A test binary died twice in Pebble's reclaiming, on a missing file | Probably another failure, which this one hid. Three rigs arranged to close their inbox only after it listened and had resumed. If one of those steps panicked, the test's folder was removed under the open store, whose next erasing ended the process before the first panic was printed. | They arrange it at once. Taking the port by hand gave just that crash, with no word of the port. The first failures themselves left no trace. |

### After 34008f7b

| Seen as | Cause | Now |
| --- | --- | --- |
| `TestWatchersHearOfAnOutageThatTheCircuitOutlasts` found its client ready. It was the one failure of `go test ./...` on two cores, which took 31 minutes. | The product. A client that is stopped nearly all the time, or whose entry is short of CPU, [did not call itself offline](bugs/own-pause-accuses.md). | Mended. |
| `TestABackupChangesTheNumberOfMachines` and `TestABackupNeverDecidesThePeers` ran out of their minute | The disk's queue. They make 3,400 and 1,750 syncs, mostly in turn, with 2 s and 0.6 s of CPU. With 30 ms added to each sync, the first failed as it had, and the second took 52 s. With eight copies on two cores, and pauses of up to 1.5 s, each passed 64 runs of 64. | Beside other tests their folders are in memory. CI runs them on the disk too, in the step `disk`. Their limits are the same. |
| `TestNobodyOnTheOtherMachinesNoticesAFailover` ran out of time | Not found. With six copies on two cores, the longest of its waits took 6.6 s of its 30. With its whole process stopped for up to 2.5 s every few seconds, the longest took 18 s. Some of those runs failed in another way: a call that had waited its 5 s for a leader said so, truly. | Unchanged. |
| `TestEachLossIsExactAndNothingArrivesTwice` failed on seed 554, and on five more of 2,000 | The test's oracle. [The rule](unchecked-after-an-upgrade.md) lets a source call a text unchecked beside a skipped place that it has never seen, or if its marks cover a text that a backup brought back. The oracle knew neither. In two seeds it also expected word of a loss, although the store held those texts under earlier numbers. | It knows those cases, and passes 2,000 seeds. Five of the six are played by default. |
| `TestPeakMemoryWith6000Relays` had half a megabyte to spare | [The program's size](bugs/stalled-upload-takes-memory.md). | It has half a megabyte more. |
| `TestATransferKeepsItsCircuitWhileItWaitsForItsTurn` needed a wait of 90 s, and had 90.7 | That bound only shows that the test has its load, and the cells alone take the CPU 83 s. It had been lowered to 60. | It is 80, and 16 runs had 88 to 96. It passed with no drip at all, so another model has made it count the circuits. |
| The inbox's tests took 487 s on two cores, of the 600 that `go test` allows | They waited for half of that time, two at once. | At least four run at once. With five they took 284 s. |
| The replicas' simulations ran out of the 600 s that `go test` allows, on four cores at a load of 150 | They only compute, and had taken 290 to 310 s on two quieter cores. The library's tests took 559 s in that run. | Unchanged. |
| A test changed a file in the repository | Its inbox had no folder, and so kept its masthead beside the tests, where every other such inbox read it. | It has a folder. |

`TestExitProcessKeepsToItsMemoryUnderHostileClients` passed 24 of 24 runs, four at a time on two shared cores, and later 64 of 64, eight at a time on one or four cores. So its failure is still not traced. In one of those runs the exit refused a circuit while it held only 301, because its chat had been held back, as it is on a short CPU. That is the likely cause.

# The tests that changed after a05b3702

A fault test may be replaced only by one as strict. A model that wrote none of them read the changes to existing tests, rigs and bench scripts, up to 146d6531.
It ran the storms that changed most, in their old and new forms, and the tests that it tightened. The other verdicts come from reading.

## Looser, and left so

- **`TestABacklogDoesNotMakeCollectingDearer` allows more garbage.** A busy process could keep as much as its live heap and 64 MiB. It may now keep two seconds of allocation and 64 MiB, up to four times the live heap.
  That follows [a change of design](time-of-a-message.md), which the old bound forbids. The new bound is close to the new rule. The bounds on the collector's work and on an idle process are the same.
- **The storms excuse one more hold.** The next section says which.
- **A snapshot from before the founding is tested more narrowly.** `TestKnownBugSecondHistory` ran four such authorities and audited what they signed. `TestSnapshotsFromBeforeTheFoundingFoundNothing` asks one that has booted whether it would found a network.
  No test now shows that case without a boot. The expected failure of the old name plays later snapshots.
- **The beat's test was replaced with its rule.** `TestOnlyAMachineThatSourcesKeepBusyHasABeat` had exact values, and checked that one calm window ends the beat. Its successor allows a range in two cases, and gives the beat 7 s to end.
- **A fleet's `stop` waits until the machine's port is free,** since another test's child process can hold the socket for a moment. So a `Close` that freed its port late would pass these tests. No limit, workload or check of theirs changed.

## Looser, and now tightened

The storms in which machines go back with their memory had come to play no further bad disk until the machine's passes agreed with its peers' (`hasItsPasses`). That changed their workload, after seed 1258 of the storm with moves had failed.

The test was wrong in that seed. Machine 2 went back, and passed for mended before it had noticed. Machine 4 went back 99 ms after it. Two had gone back, so the hold was right.

The storms now play those faults again, and make every other check on them. They only allow a hold in the second after such an unnoticed return.
All four pass 2,000 seeds each, in which that excuse began 20 times among 26,845 returns.

The storms with moves also give one machine an earlier release in 30% of the seeds. The draws for that change what each seed plays, and ambushes now strike at a move's warning too.
Without those draws and the new excuse, the one in which machines go back passes its 2,000 seeds as well. So the new draws hid no failure there.

`TestAnEarlierReleasesCopyIsHeldThoughNoTableDatesIt` waited for the hold, which its expected failure had not done. A lone inbox must now be held from its start, and that passed 120 runs. Only the new case with replicas waits.

## Following a change of behaviour

| Test | Verdict |
| --- | --- |
| The gossip tests' `tellOfAMove`, and `TestAMachineThatHoldsNothingTakesAMapOnlyFromTwoOfItsFirstPeers` | Stricter. There are still two tellers, and two more offers must be refused. |
| `TestRemovedMachinesThatStartFromSnapshotsLearnOfThatAtTheInboxsAddress` | As strict. It never forbade a write before the news, and two new tests do. Its snapshots are now anchored, as a disk's would be. |
| `TestAShardWhoseCommitsAreSlowGetsWhatTheOthersLeave` | As strict. Both old cases keep their limits, with a count of streams that the line now needs. A third is new. |
| `TestAnOperatorGoesOnWithoutAStayerThatDiedBeforeItMetTheOther` | The same checks, with a leaver of an earlier release. A present one needs no operator. |
| `TestALetterArrivesOnceThoughAllItsReadersHaveGone`, `TestASavedFileReachesANewReporterOnlyUnderANewKey` | They assert the opposite of the tests that they replace, with exact counts. The changelog has the upgrade step. |
| `TestOneSlowUplinkStopsNothing`, `TestAStopBesideAFarReplicaCostsAFewRoundTrips` | Stricter: 4 s for 7, and 1.5 s for 2. |

The changes to the tests of frames, the record cache, routes, halted replicas, upgrades, exact losses, privacy, a reporter's disk, pacing and unlisted relays follow names, formats and helpers. They check as much as before.

## Expected failures

These became ordinary tests with the same story and checks, or more: a ban and a drop across a failover, a deletion beside a Take or an unread tip, a loss in a move, a third that restarts, two stale maps, a full shard with replies of 1,000 bytes, and uploads at an exit that is short of CPU.
The test of two stale maps waits until both have been refused, where the old one watched for 20 s.

These were narrowed, and each bug is still listed as open.

| Expected failure | What it now takes |
| --- | --- |
| `TestKnownBugEveryCopyIsGoneButARebootedThirds` | The third loses power at once. |
| `TestKnownBugEveryCopyIsGoneFromRemovedMachines` | The present machines are stopped. |
| `TestKnownBugSecondHistory` | No machine has booted. The ordinary test of fresh snapshots boots them. |
| `TestKnownBugAFullShardStallsItsService` | Replies have 16,000 bytes. |
| `TestKnownBugNeedlessHold` | Only entries to the newcomer are lost. |
| `TestKnownBugACodenameRepeatsAHalfSentLetter` | The first letter is really half sent. |

## The black box

`--only` now prefers an exact name, and CI's list chooses the same faults as before.
The new fault `slow line` is among those that `bench/blackbox/replicas.sh` plays by default. So its seeds play other orders, and a timed run can fail for [an open bug](bugs/replicas-wait.md).

## Not reached

- The changes to `lab/movemodel` were only skimmed, and its long checks were not run. They change some faults and properties for successions.
- `bench/bugs/open.txt` has dropped one command for `waits-under-overload`, and changed another's case and seeds. Neither was run.
- Tests that were only added were not judged, and no fix was taken out to see its test fail.
- Nothing that landed after 146d6531 was read.

## A second reading

Another model, which had written none of those changes either, took the five that were left looser, two tests of failovers that the first had missed, and what [earlier readings](tests-replaced-after-81d37841.md) had left weaker.

### As strict again

| What checked less | Now |
| --- | --- |
| The beat's test allowed ranges, and gave the beat 7 s to end. | Each case has one value, and one calm window must end the beat. |
| A fleet's `stop` waits for its port. | `TestAPeersPortIsFreeOnceItHasClosed` takes the port at once. It runs beside no other test, so no child holds the socket. |
| No test showed snapshots from before the founding that come back without a boot. | The old expected failure is back, as `TestKnownBugSecondFounding`, and still fails. |
| Nothing in CI timed a failover on real processes. | The step `failover` does, with the promised 3 s and 5 s, and the 20 s for erasing. |
| CI's tests had free syncs, but for two. | The step `disk` runs the tests of backups and growing on the disk. The others stay in memory, since 1,750 syncs at 35 ms are [a test's whole minute](chance-failures.md#after-34008f7b). The simulated disks play the power cuts. |
| The test with 257 letters, and that with 32 restores, had lost their minute for the whole. | The step `disk` gives them that minute, in memory. On a shared disk the restores took 43 s of it. The failover's test has it in `alone`. |
| Tests of conversations no longer crossed an epoch. | `TestAConversationGoesOnAcrossEpochs` crosses three. |
| The black box did not check that new weights add at most a quarter. | It does, and a planted case fails. |

### Cannot be as before

- **`TestAFailoverBansOnce` and `TestAFailoverDropsOnce`** demand an unknown outcome, where they demanded success. They accept no other answer, and check "once" as before.
  The inbox looks the same whether the first try took effect and was undone, or never arrived and another caller banned and lifted. Success would be false in the second history, and [was, in a real run](bugs/confirmed-ban-does-nothing.md). Only a stored name for each call could tell them apart. No release has given that success, since the last one banned again.
- **`TestABacklogDoesNotMakeCollectingDearer`.** The old bound is the old rule, which kept the collector busy. To bring it back is to undo that change. The bound that users are promised, the process's `memory`, has its own unchanged test.
- **The storms' excuse for one hold.** Two machines had gone back, so a hold is the right answer, and the old test demanded a wrong one.
- **The longer waits after a death** are the lease that guards against a machine which goes back with its memory. The old limits are shorter than that lease.
- **Disks from before an upgrade** left the storms with the earlier release's peers, which can no longer connect. One history keeps them.
- **The mutant that needs seed 4,818** is no gap. Its test also plays that seed with the rule, and fails if the product has lost it.
- **The black box lets a weight return from zero to its last one,** which is now [the authorities' rule](bugs/weight-grows-through-zero.md). Its excuse for a reset dial is [a listed bug](bugs/early-dial-is-reset.md).

### Still looser

- Only the replay plays a surge through a whole network, and nothing bounds a large crowd's dials during a long outage.
- The black box never runs `inbox restore`, which only the tests of the manual's recipes do. It allows deleted text 20 s, where the manual says "about 10 s", and a run under load took 11.7.

# The tests that changed with the fixes after 7e486282

This follows [the earlier check](tests-replaced-with-later-fixes.md). A model that had written none of the fixes read each change to an existing test up to e0e21349, to `.ci/run` since 34ab2e24, and to the manual since 5024eadc. It planted no faults.

## Looser, and made strict again

| Test | What had gone | Now |
| --- | --- | --- |
| `TestTokensAreNotKeptOnADisk` | It skipped itself once CI kept its files in memory. | Its folder is in `/var/tmp`. |
| `checkOldInbox` | It let any old inbox's folder have `primary-N.json`. | Only one on PostgreSQL may. |

## Expected failures that went or changed

| Bug | Verdict |
| --- | --- |
| bottleneck-ends-circuits | Looser: the test over TLS no longer counts refused dials, which the promise on overload allows. It now needs 12 seeds, and showed on one. Its ordinary twin passes without the fix, so `TestACrowdKeepsAShortBacklogInASlowTunnel` is the guard. |
| slow-upload-stalls | The same line, file and limit. It makes five runs on one seed, where the expected failure had ten seeds. |
| paused-download-is-reset | The same body. The fix is shown only with a model of the kernel. |
| page-cannot-forget, retention-late | Stricter, with a second case, and with 1 ms for 2 s. |
| allow-waits-for-the-charter | Stricter, with seven cases and real authorities. Its votes now name the new rules, as real ones do. |
| causes-misnamed, damage-stops-deleting, killed-update-leaves-secret | Each old case is an ordinary test that is at least as strict. The expected failure has the case that remains. |
| second-history | Likewise, though the ordinary test first waits until all four have a consensus. |
| invitation-works-once | The same check, on a file as an earlier release wrote it. |

Those that remain were run, and still fail. So do those of cut-off-quorum-unlists, old-primary-is-served, reply-numbers-go-back and skip-passes-a-new-message, whose lines in the known issues are narrower.
Each line or clause that went has a passing test for its case.

## Ordinary tests that changed

| Test | Verdict |
| --- | --- |
| `TestRepliesThatNoHandlerHadLeaveNoGapAfterARestore`, `TestAFileIsOfferedWithItsDigestOrWithNone` | They demanded a bug, and now demand the new answer as exactly. The second no longer has a file without a digest. |
| `TestAFailedEarlyDialSaysWhetherItsBytesMayHaveArrived` | The same checks, and its bytes are now known to have arrived. Only its setting up is repeated. |
| `TestWhatIsDeletedLeavesABoundedAmountThatIsCounted` | The same checks. It first makes each lane's one row, and lanes are bounded. |
| `TestCallsFromBeforeTheyHadTicketsAreUnderstood`, `staysHome` | They pass over only a new field. |
| `machinetest` | The same faults and limits, on real files. |

The other changes add checks, or follow a new signature.

## CI

Every step still runs, and the three runs of `race_inbox` together have all of that package's tests. No limit or seed has changed.
It is gentler in two ways. Fewer tests run at once, and `test` and `race` keep their files in memory, so they no longer meet slow syncs by accident.

## Promises that are weaker

No row of the manual's list of promises was weakened. These sentences elsewhere were, each as a fix's recorded cost.

- On [a slow line](bugs/slow-upload-stalls.md), a middle that swallows a leg keeps it, and a dead tunnel, port or bridge is replaced up to 20 or 30 s later.
- Whoever has an unlocked copy of a conversation can [recognise the locked one](bugs/page-cannot-forget.md).
- A handler that stores a reply and then fails can [get another under that number](bugs/reply-numbers-go-back.md) after a restore.
- `retention` can be [five seconds later](bugs/retention-late.md), and a promotion can [take 20 s longer](bugs/old-primary-is-served.md).

## Failures by chance

The tests that are new since 5024eadc were read for races and short limits. Those up to c54f509a passed four runs each on five shared cores.
Those of links, bridges, the consensus's other ways and a `Remote`'s hung calls have virtual time but no fixed order, and passed 80 to 500 runs each on overloaded cores.
The shortest real limit that was found is the 20 s of a promotion, within which `TestAWronglyPromotedStandbyWaitsForTheProcessThatKnowsBetter` must make a few queries.

Each new argument that a rest cannot be mended has its verdict in its bug's file.

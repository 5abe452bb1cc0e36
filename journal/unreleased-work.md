# The work that was not released

Commit 08c8de6a is in the history, but not in the tree. It is one commit on cc7f4c5d, and CI refused it for [a test that failed by chance](bugs/others-files-called-own.md#the-test-that-failed-by-chance).
Its bug fixes are brought over one at a time. Its speed work, new programs, moves and shorter manual stay out.
Its own journal has the reasons and figures, as in `git show 08c8de6a:journal/pauses.md`.

## Brought over

| Part | Fixes |
| --- | --- |
| Losses | [Needless doubt](bugs/needless-doubt.md), stored in another way so that replicas upgrade one at a time. [Another copy's files](bugs/others-files-called-own.md). |
| Replicas | [A false "Saved"](bugs/replicas-lose-a-file-untold.md), [downloads from a silent machine](bugs/silent-machine-holds-replies.md), and [two wrong reports at a start](bugs/replicas-misreport-at-start.md). |
| Sources | [Invitations and bridge lists as people save them](bugs/saved-texts-refused.md), [advice](bugs/advice-names-what-a-source-lacks.md), [a page that showed on the network](bugs/page-shows-on-the-network.md), and [a sealed file's size](bugs/sealed-size-is-wrong.md). |
| Network | [A trickling bridge](bugs/slow-bridge-is-kept.md), [a trickling consensus](bugs/trickling-consensus.md), and [mistyped destinations](bugs/mistyped-destination-allowed.md). |

It also mended the repeats of files under one key, [a page that outlived `forget`](bugs/page-outlives-forget.md) and [a reply that woke nobody](bugs/reply-wakes-nobody.md). Their own entries say how they are mended here.

## Bugs that it recorded

These have tests that are expected to fail: [a slow download](bugs/slow-download-repeats-a-chunk.md), [a flood of a week](bugs/cheats-gain.md), [slower newcomers](bugs/load-uneven.md), and [a paused machine and a starved gateway](bugs/waits-under-overload.md).

Three more were only seen, and have no test.

- 24 relays on a quarter of a core collapse. The run's settings were not kept.
- A short message with no distance took 29 ms, against 14 with dadca897. The benchmark had been rewritten in between, so that may be no regression.
- Two tests failed at a load average of 167. Their names were not kept.

## What stays out

- **Speed work:** cheaper naps, warmed caches, pieces written eight at a time, earned answers, and two changes to the pacing of long transfers.
- **New programs and features:** `lanternpost-source` and `lanternpost-relay` with their packages, the start from a desktop, longer help, and a notice about files' metadata.
- **Moves:** `cmd/lanternpost` to `internal/cli`, `lab` to `lab`, and the split of `internal/message`.
- **Words:** the shorter manual and changelog, a shorter error after a loss, and its measurements.

# Tests that excused something, and what became of each

A review of cc7f4c5d listed the tests that had been loosened, that excuse a wrong answer, or that fail by chance. A model that had written none of them settled each.

## Mended

| What | Now |
| --- | --- |
| Five expected failures had been renamed limits, and three had gone though part of their bug stayed. | All eight are known issues with tests: [replies-vanish](bugs/replies-vanish.md), [service-acts-twice](bugs/service-acts-twice.md), [send-repeats](bugs/send-repeats.md), [old-message-changes-its-id](bugs/old-message-changes-its-id.md), [cut-off-quorum-unlists](bugs/cut-off-quorum-unlists.md), [old-key-doubles](bugs/old-key-doubles.md), [replies-repeat](bugs/replies-repeat.md) and [old-primary-is-served](bugs/old-primary-is-served.md). |
| The black-box check let any exit start 9% higher. | Only one that the consensus marks as a witness may. The 21% stays, since it is [the rule](../docs/weights.md) for every newcomer. |
| `bench/bugs/run` took a failed build or a panic for the bug, and a name that matches nothing for its absence. | It calls them not tried. `TestTheKnownIssuesAreTheOpenBugs` and `TestTheOpenBugsCommandsRunEveryExpectedFailure` fail if a bug or a test drops out of a list. |
| `TestAFullStoreGetsItsSpaceBack` ran out of its minute on a crowded machine, since that minute also counted the writing of a gigabyte. | It runs in virtual time, with the same limits and work. |
| `bench/bugs/surge.sh` always ran on core 0, which CI gives to its tests in real time. | It stays on a core of its own step. |
| In a run of every expected failure, two did not show: the feigned moves on seed 1, and `trunk-deep-uploads` on seeds 4 to 7. | They showed on 6 of 12 seeds and 4 of 14, and now play 20 and 14. |

## The excuse stays, and its bug has an expected failure

Without these excuses a run would fail whenever its faults brought the known bug about, and so hide new ones.

| What tests or the black-box check accept | The bug |
| --- | --- |
| Doubt about earlier messages, in `lostWhatItLeapt` and `lostWhatAFileOvertook` | [loss-casts-doubt-on-the-rest](bugs/loss-casts-doubt-on-the-rest.md), whose test has only the leap |
| A message or a reply that comes again, a false `taken`, or a changed `id` | service-acts-twice, replies-repeat, [old-deletion-called-taken](bugs/old-deletion-called-taken.md) and old-message-changes-its-id |
| A reset dial | [early-dial-is-reset](bugs/early-dial-is-reset.md). Any exit may still count as the dial's own, since SOCKS5 does not tell its user the exit, and no log may. |
| What one machine cannot show | [promises-untested](bugs/promises-untested.md) |

## Right as they are

| What | Why |
| --- | --- |
| The least share of users that spare their entry fell from 10% to 3%. | [At most 7% may be shed](shedding.md), so the old floor demanded the flooder's gain. The test also got a ceiling of 7.5%, and kept its bound of 1.2. |
| Three tests let young transfers claim more. | They demand the exact precedence of [the new rule](../docs/congestion.md), as they did of the old. |
| A state may have 4,000 bytes, and a read take 19 round trips. | Each rose by what a new part of the design takes, and [is recorded](tests-replaced-with-restores.md#what-is-weaker-than-before). Neither bounds a fault. |
| The proxy's test has a consensus that lasts. | It is about data that has left, and now waits until that arrives. `TestAnEarlyDialOnAnOldConsensusIsDrawnAgain` has the late consensus. |
| The standby's test connects by a reload. | It now also shows that the command waits. A start that outlasts the command's patience was never its case. |
| A test retries a commit, and another ignores a read's error. | A commit that succeeds still fails the first. The second only polls until the stream exists. |
| An example prints only its last progress. | Pieces may share a receipt. The test of a resumed upload checks where progress starts. |
| `bench/bundles.sh` drains for 15 s. | It compares two emulators, and both need that long. The slow attachments are [load-uneven](bugs/load-uneven.md). |
| Tests skip without PostgreSQL, Chromium, strace or root. | `.ci/run` installs the programs, and runs its scripts as root. The tests behind a flag are measurements, and `peak` runs most of the replay's. |
| CI does not fail if an expected failure passes. | Some show on only a part of the seeds, and any commit draws those anew. Failing on them would make CI fail by chance. |

## Not mended

- `TestKnownBugOneDrillDelaysChat` shows on few of its 30 seeds. That is the same in every run of one commit, but a change to the data plane can hide it.
- Tests in real time still run out of their minute at a load of several hundred. [Longer limits hid planted stalls](chance-failures.md#a-sweep-on-a-crowded-machine), so CI gives them cores of their own. They run real disks, processes or PostgreSQL, or have not been moved to virtual time.
- The bottlenecks that fail on other seeds and `policed-uplink.sh` show [waits-under-overload](bugs/waits-under-overload.md), and `commands.sh` meets send-repeats. CI [leaves them out](bugs/promises-untested.md#what-ci-runs), and nothing runs them or new seeds on a schedule. One sweep of 5dfc1a75 passed the replay's seeds 501 to 1,000, and three new seeds of the property tests in 32 packages.
- `TestBundlesCarryWhatThePlainEmulatorDoes` still compares no counts if a run leaves messages unanswered. It tests the emulator, and not the product.
- A tester has since tried `authority allow`, and [found a bug](bugs/allow-waits-for-the-charter.md). None is known to have tried bundled TCP or the founding's last change.

# Tests failed on some seeds

Status: partly fixed

**Found by** [sweeps of seeds](chance-failures.md) (K63 to K66).

**An entry could fail a dial (K63).** `TestAnEntryThatServesOnlyProbesIsGivenFewTerms` failed as "overloaded" on 7 of 200 seeds, and the fault was the product's. After an entry had been silent for 1.7 s,
a circuit expected an answer in three times that, and tried another entry only after three times that again. A plain dial ends after 15 s, so it never did.
Such a dial now tries another entry after 10 s. `TestADialTriesAnotherEntryBeforeItGivesUp` failed on all of 10 seeds without that, and passes on 200.
It costs one test leg for a plain dial that has waited 10 s. After a longer silence, the test comes 2.5 s late, and [the client spins meanwhile](bug-late-dial-spins.md).

**A hang-up during a pause (K64).** The test takes for granted that no successor can take the first circuit's place. One that has drawn the same exit can, by winning the race or by becoming a spare a moment sooner.
The first circuit stays open either way, so the test was wrong. It now mutes successors and keeps none, with the same times and the same assertion. It passes on 120 seeds, and fails on all of 10 without the two rules that it guards.
Our wrong guess was that muting would be enough: 4 seeds of 120 still failed, through the spare.

**What remains.**

| Test | How often | Command |
| --- | --- | --- |
| The entry of K63 is given 6 terms of 250, against a bound of 5. The cause was not traced. | 1 seed of 200 | `go test ./internal/lab/circuittest -run ServesOnlyProbesIsGivenFewTerms/it_feigns -seed 1-200` |
| The table of bottlenecks (K65), which is [waits-under-overload](bug-waits-under-overload.md). No fix was tried, since it is speed work. | 8 of 126 runs | `go test ./internal/lab/replay -run ThreeTimes/trunk-deep-uploads -every-bottleneck -seed 4-7` |
| A policed uplink keeps TLS (K66). It was not run again, and the rule is still unknown. | 1 run of 105 | `bench/networks/policed-uplink.sh`, on a busy machine |

# Tests failed on some seeds

Status: fixed. Two checks that CI does not run still show [waits-under-overload](waits-under-overload.md) now and then.

**Found by** [sweeps of seeds](../chance-failures.md) (K63 to K66).

**An entry could fail a dial (K63).** `TestAnEntryThatServesOnlyProbesIsGivenFewTerms` failed as "overloaded" on 7 of 200 seeds, and the fault was the product's. After an entry had been silent for 1.7 s,
a circuit expected an answer in three times that, and tried another entry only after three times that again. A plain dial ends after 15 s, so it never did.
Such a dial now tries another entry after 10 s. `TestADialTriesAnotherEntryBeforeItGivesUp` failed on all of 10 seeds without that, and passes on 200.
It costs one test leg for a plain dial that has waited 10 s. After a longer silence, the test comes 2.5 s late, and [the client spins meanwhile](late-dial-spins.md).

**A hang-up during a pause (K64).** The test takes for granted that no successor can take the first circuit's place. One that has drawn the same exit can, by winning the race or by becoming a spare a moment sooner.
The first circuit stays open either way, so the test was wrong. It now mutes successors and keeps none, with the same times and the same assertion. It passes on 120 seeds, and fails on all of 10 without the two rules that it guards.
Our wrong guess was that muting would be enough: 4 seeds of 120 still failed, through the spare.

**Six terms in place of five (the rest of K63), on 1 seed of 200.** The test counted a term as the entry's if the dial named it. On seed 55 the feigned loss took the link's first handshakes, so the first circuit left an entry that had not seen it.
That is an absence, which the user's own network can cause, and rightly counts as no stall. The five stalls that followed came exactly as the rule says. The test now counts a term only if the entry has seen a circuit in it, under the same bound.
Our wrong guess was that any term in which the entry sees a circuit should count. When the link opened at last, it still delivered that first circuit's build, seven terms late.
Two others checked the change. The first found that it counts less than before. The second logged seed 55, and saw that the entry had no circuit at all when the first of the six terms ended. So the old count was wrong.

**A policed uplink keeps TLS (K66).** With each verdict printed, `policed-uplink.sh all` failed 3 runs of 240, all by one rule. If UDP's first second loses much, it counts twice, so UDP's rate is taken from a single period of 1.1 s.
That rate has a median of 120 kB a second, but was 70 to 74 in those runs. TLS then carried 132 to 147, which is over the margin of 1.75, and was kept. The file arrived, with 3.0 to 3.4 MB on the wire.
So the script is right, and shows a wrong choice between UDP and TLS. A longer sample of UDP would delay every trial, which is a matter of speed, and was not tried.

**The table of bottlenecks (K65)** fails 8 of 126 runs on other seeds, because goodput falls: `go test ./lab/replay -run ThreeTimes/trunk-deep-uploads -every-bottleneck -seed 4-7`. No fix was tried, since it is speed work.

**A banned source connected again.** `TestWhatAMachineMissedWakesItsReadersAndSources` failed in one of ten runs of all tests, and in four of twelve loops on a crowded machine. A log of each read showed that the refusal had come on the old connection, as it should. The test called `Receive` only afterwards, and the stream then asked anew.
That call now waits from before the cut, under the same assertions. Our wrong guess was a dial that the cut had caused, and that came just after it.

**Random bytes passed for a time.** `NothingLeftDatesASource` reads every eight bytes of the store, and failed once. A count of 1 and the hash after it read as a time of our decades, and fall within the hour that it tests once in 150,000.
The test now runs in 2230, where only a count of 7 would. A stream's first mark could likewise pass for the size once in 65,536, so the test picks the size after that mark is drawn. It tests the same bytes against the same limits, and now also finds a rounded time, which it had overlooked.

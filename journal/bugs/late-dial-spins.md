# A plain dial that is late can spin

Status: fixed

**Found by** a model that tested [the fix to a plain dial](tests-fail-by-chance.md), which brought it. With the middles paused, and the entries silent for the dial's first 3 s,
`lanternpost proxy` used 1.6 s of CPU between 9 and 14 s of the dial, in both of two runs. Without that silence it used 20 ms at most.

**Cause.** After 10 s, `review` makes the test of another entry due. But a silence of 2.5 s or more has raised the expected answer to 10 s, and `monitor.next` takes no step before five quarters of that.
So the deadline lies in the past for 2.5 s, the timer fires without a pause, and the other entry is tried only after 12.5 s. The dial still succeeds if that takes under 2.5 s. The old bug was worse, since the dial failed.

**Fix.** `review` also cuts `monitor.expected` to four fifths of the wait so far, so the step is due at once. The proxy then used 20 ms. Only the finder has tried this fix on real processes.

**Test.** `TestALateDialTriesAnotherEntryOnTime`, which fails without the fix and passes on 10 seeds with it.

**Cost.** None.

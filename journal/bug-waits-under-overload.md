# Long waits and lower goodput under overload

Status: open

**In short.** Under overload, in drills, or on a wrong choice between UDP and TLS, messages wait for seconds and goodput falls. A machine that its host often pauses sheds nearly all attachments, even with CPU to spare.

**Found by** the review of what the project's own journal and manual admit (K25, K48, K49, K53, K55, K56, K59, K60, K62).

**Cause.** There are several, and some are not traced. [Surges](surge.md) and [bottlenecks](bottlenecks.md) have the figures.
[Shedding after a stall](stalls.md) protects chat, but leaves a machine that is paused half the time with 11 of 96 Mbit/s, where it would carry 27. No test shows that yet.

**Does it break a promise?** Yes: that a bottleneck only slows the senders. Nothing is lost.

**Why it stays.** Its fixes are speed work, which this release leaves out.

**Test.** The case `trunk-deep-uploads` of `TestThreeTimesABottlenecksLoadCausesNoCollapse` on seeds 4 to 7, which `bench/bugs/run` plays. It failed on five of seeds 4 to 11, with as little as 0.61 of the goodput at full load.

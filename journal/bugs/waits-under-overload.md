# Long waits and lower goodput under overload

Status: open

**Found by** the review of what the project's own journal and manual admit (K25, K48, K49, K53, K55, K56, K59, K60, K62).

**Cause.** There are several, and some are not traced. [Surges](../surge.md) and [bottlenecks](../bottlenecks.md) have the figures.
[A full machine](../full-machine.md) no longer collapses, and a paused one sets no limit for bulk. Its transfers [take turns](../turns.md), but at twice its best load chat's p99 is still 1.6 to 2.9 s.

A gateway that is short of CPU and has a socket of 100 packets can keep new streams waiting for over 24 s. `TestKnownBugATinySocketHoldsUpNewStreams` fails on all of seeds 1 to 12. Pacing the fetch of the consensus made it worse.

[Beside TCP](../beside-tcp.md), none of 300 replays failed, and 2 of 189 at three times a bottleneck's load, both narrowly and behind a policer. Uploads through an exit's or a trunk's policer still keep under 85% of their best on some seeds. There an exit's TCP resends as much as it is given.
On real processes with no distance between them, a download still gets under a third of a fair share in some runs of `bench/networks/beside-tcp.sh`, behind a buffer of 20 ms or of 1 s. `bench/bugs/beside-tcp.sh` plays those cases as an expected failure.

An entry that has said that it is short of CPU gets up to 10 s more to answer, so its death costs more than the promised 2 s. That was 4.2 s in `TestKnownBugABusyEntrysDeathIsFoundLate`.

**Does it break a promise?** Yes: that a bottleneck only slows the senders, and that transfers share a line with TCP. Nothing is lost.

**Why it stays.** Each remaining case needs a rule of its own, and those that we tried cost more elsewhere than they gained.

**Test.** The case `exit-policer-uploads` of `TestThreeTimesABottlenecksLoadCausesNoCollapse`, which `bench/bugs/run` plays on 20 seeds.
With one of two real gateways left a tenth of a core, chat had [a p99 of 1.5 to 3.4 s](../turns.md#what-it-gains).

**An overloaded inbox** [keeps under 80% of its best rate](../lines.md#what-is-left) in two cases. A refill left 9,000 to 23,000 messages a second for 30 s. And a lone store with a growing backlog [falls to between 69 and 87%](../rewriting-hashes.md#the-result) of its early rate within a minute. Those are single runs on real processes, and no test shows them.

**A busy inbox of three machines** kept receipts waiting for up to a minute after a zone's outage, in [one of three runs of a slice](../worst-day.md#a-slice-before-the-next-full-run). That is not traced, and no test shows it.

**What a user can still meet.** Under overload, in drills, or on a wrong choice between UDP and TLS, messages wait for seconds and goodput falls. A machine that is offered three times what it carries keeps two thirds of that or more, but attachments then take minutes. On a starved gateway with a tiny socket buffer, a new stream can wait for over 24 s.

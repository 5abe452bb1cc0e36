# Failing over without being steered

This is how the second release's rules were chosen. [successors.md](successors.md) tells what has replaced them.

## The problem

In the first release a dead entry cost its senders 8 s, an idle source learnt of a dead exit after two minutes, and an entry
could fail rotations until 97% of a day's messages crossed its accomplice. The two pull against each other: whatever makes a
client move quickly, an attacker can feign and a queue can mimic.

Replay figures come from `go test ./lab/replay -v -run 'TestFailoverAtPeak|TestCongestionAtFullLoad|TestSuddenBottlenecks' -failover-seed N`. The
replay has no prekeys, so a rebuild there takes one round trip more than in a real network. Real figures are from `lanternpost testnet run` at `7e3f761`,
three seeds each, with six or seven networks at a time on a 32-core EPYC guest. The first release had one seed, on a busier machine.

## Results

Real processes: 40 relays, 1,000 users, load 0.5, and one of the largest entries or exits struck. The waits are of the small messages
whose own entry or exit was struck, in seconds, as the range of the seeds.

| p99 | first release: kill, pause, cut | kill | pause | cut | aim |
| --- | --- | --- | --- | --- | --- |
| senders whose entry fails | 7.8, 8.3, 7.6 | 1.98 to 2.27 | 1.59 to 1.99 | 1.91 to 2.10 | 2 |
| senders whose exit fails | 3.1, 3.2, 3.6 | 1.85 to 3.58 | 2.22 to 2.36 | 2.13 to 2.30 | 2 |
| 200 idle recipients, a third of whom lose their exit in the second before the reply | not measured | 2.27 to 2.44 | 2.12 to 2.55 | 2.27 to 3.64 | 3 |
| the same for an entry, with a keep-alive of 25 s | not measured | at most 20.3 | at most 20.1 | at most 20.0 | 28 |

The slowest idle recipient who lost an exit waited 4.9 s. The keep-alives were about 5 s old, so the worst for an entry is about 27 s.
An idle stream moves 1.47 MB a day, against 1.5 before.

Senders miss their aim by about 0.2 s. Noticing takes 0.9 to 1.5 s, and the rest is round trips of up to 0.65 s. Noticing sooner would take more
queues for deaths, and a warm standby (below) saved nothing.

| real processes | first release | now |
| --- | --- | --- |
| a tenth of the relays and client hosts cut for 20 s: p99 of users whose own host is up | not reported | 0.92 to 0.94 s; 2.1 to 2.9 s for those whose entry or exit was cut |
| twice the capacity offered in attachments: newcomers' first message, p99 | 27.3 s | 0.84 to 0.95 s |
| an inbox restarts for 5 s: the longest wait | 11.9 s | 6.8 to 7.0 s |
| an exit with 63% of the capacity is killed, paused or cut, with 16 Mbit/s offered, 93% of it attachments: the part carried; time until p99 is under 2 s | not measured | 86 to 97%, over 90% in six runs of nine; 4 to 6 s |
| it is killed with 19 Mbit/s offered, half of it chat: goodput; time until p99 is under 2 s | 17.0; 20 s | 13.1 to 14.5; 22 to 28 s. One run left messages unanswered after a drain of 8 s. |

The last is a miss, and no better than the first release, which refused the displaced where this one admits them. The remaining exits have 35 Mbit/s, but
slow ends keep a reserve, so the published weights send 70% of the circuits to one of 18 Mbit/s. Chat alone takes about two thirds of that line, and
the rest must carry 840 rebuilds and their backlog. Drawing standbys by anything but those weights would let load pick relays.

These are single runs from before `a149a97`, on a shared machine:

| real processes | first release | then |
| --- | --- | --- |
| an entry and an exit die at load 0.35, half of it chat: p99 of the struck | 10.5 s | 2.3 s |
| 1,000 cold users in 2 s: p99 of those who were there | 2.23 s | 0.78 s; 1.29 s on a machine with three times too much to do |
| the same: newcomers' p50 and p99 | 3.5, 7.1 s | 1.6, 7.5 s |
| the exit with 63% and the largest entry die, with 29 Mbit/s offered, half of it chat: goodput; never answered; p99 of the struck | 15.7; 29; 53 s | 17.6; 0; 41 s |

## A warm standby, or one on demand

`2119487` keeps a link to the spare entry, and a circuit to the standby exit, behind `WARM_STANDBY`. Replay, seeds 3 to 5, a silent cut:

| | on demand | warm |
| --- | --- | --- |
| senders' p99, entry | 2.26, 2.10, 2.00 s | 2.22, 2.03, 2.11 s |
| senders' p99, exit | 2.68, 2.10, 2.65 s | 2.76, 2.25, 2.66 s |
| idle data | 1.58 MB a day | 3.06 |
| entry circuits, middle legs and exit circuits for each stream | 1, 4, 1 | 2, 8, 2 |
| entries that see the user; exits that see the destination | 1; 1 | 2; 2 |

On demand won. The first bytes ride with a build, so a finished one saves nothing, and a warm spare must be pinged for as long as a
cold one takes to open. A standby that also held a session with the inbox was not built. It could take replies without waiting for a verdict,
at a second connection for every source.

## Watching exits

A middle from the fastest tier watches for each circuit. With 6,000 generated relays and 400,000 drawn paths, that is 287 middles, 994 exits
and 134,000 links.

| design | packets a second if all are idle, calculated | |
| --- | --- | --- |
| each link is pinged every 0.8 s (`ceb0bfb`) | 336,000 | |
| the exit deals out turns, and a middle alarms the others (`35f950c`) | 9,900 | measured with 20 watchers: 10 a second, and the last client knew after about 2 s |

An alarm costs about a thousand packets at that size, and an exit causes at most one in 3 s. It is only a hint, so a liar gains nothing.

## Slow is not dead

Circuits that were closed, or moved to the spare entry, though no relay died. Each cell is for one seed.

| replay | before `a149a97` | now |
| --- | --- | --- |
| `narrow`; TCP in 1.5 s buffers; clients' lines at a fifth of their load; attachments at load 2 | none | none |
| six relays short of CPU | 2 moved; none | none; none |
| four relays at a third of their load, behind 2 s buffers | 4 closed; 2 moved | none; none |
| six relays policed, the largest to a tenth of its load | 2 closed; 1 closed | none; none |
| the same behind 2 s buffers | 36 closed and 342 moved; 238 moved | none; none |
| 54 sudden bottlenecks at three times their uploads or downloads, with 100 circuits each | 34 closed and 74 moved | none; none; none; 2 closed and 10 moved |
| 27 at three times their chat, with 210 circuits each | not comparable | 13 moved; 16 moved |

All that remain are at the onset of a 3 s buffer on a line that falls to a thirtieth at once. The relay's warning is then itself 0.6 s or more back in
its outbound queue, and a peer that it was not sending to has no other sign. A moved circuit is not closed, and keeps its exit.

| cause | how it showed | remedy |
| --- | --- | --- |
| A queue grows faster than a round trip is measured. | All the moves above, and most closures | Warnings of lag, and a middle's word for a slow exit |
| Entries and middles took an open circuit's new legs for newcomers, and checked their epoch. | 14 relays starved of CPU for 40 s reset 41 of 941 connections. | Repairs are admitted, which left 11. With their epoch unchecked and 90 s of patience, none in two runs. |
| A stream gave its inbox 10 s. | With everything on three cores at three times their load, 638 circuits closed. | 30 s: none in a run like it, and one in a longer run |
| An inbox resets a connection that takes over a minute for 64 KiB. | 10 attachments in that longer run, in which the median small message waited 13 s | None. The limit keeps a slow sender from holding its memory. |

Three ways to tell a node's own lag were tried before a vote of its peers, and none was committed. Acquitting the node if any packet was prompt missed
a shared trunk, since neighbours do not cross it. Waiting for a missed round trip missed a queue that grew steadily. A share of the last few packets
would let one peer's burst speak for all.

Before `fd5404e`, a stream's 10 s timeout, the 8 s limit for an exit and the 4 s limit for an outage closed up to 148 circuits in one run.

## After an outage

On 750 relays, waits stayed high for over 25 s after a tenth of the machines returned. The machines' own records showed that only the three client
hosts that had been cut were slow. One host of 800 users, cut for 20 s, reproduced it. The replay showed the last three causes, with middles paused too.

| cause | effect | remedy |
| --- | --- | --- |
| After 12 s a client closed its streams' circuits, only to tell the app. | 1,364 rebuilds at once, whose handshakes kept the socket unread for 1.5 s. The backlog took 12 s or more. | The status says so, and circuits wait: no rebuild, and 4 s. |
| Frames that had waited 20 s counted as the path's round trip. | Resends came after 12 s, and the last message 49 s after the outage. | The estimate grows by at most 2 s a report. |
| A paused middle timed its last packet at 20 s. | It probed a link that its peer had forgotten only that long afterwards. 120 to 200 legs were swallowed. | No timing while behind: 1 to 27. |
| Each of a host's links had lost a packet or two. | Its rate fell from 1 Gbit/s to as little as 1.6 Mbit/s, for 20 s. | Losses do not count while a node is cut off. |

In six replays the cut hosts' messages from 1 to 5 s after the outage then had a p99 of 0.6 to 2.3 s.

## Newcomers

Replay of the 1,000 cold users, p99 of those who were there:

| design | s |
| --- | --- |
| builds go first, and each first flight has a turn | 1.3 to 1.6 |
| newcomers share one turn at middles | 1.3 to 1.5 |
| and at entries | 0.82, 0.82 |
| and at exits (`fbeb756`) | 0.68, 0.78 |

Relays send 24 kB for one cold 200-byte message in the replay, down from 64 kB there. Early data adds about 6 kB, so the aim of 25 kB is missed: see [cold-message.md](cold-message.md). Shorter builds and a later
first ping saved 8 kB, and one copy of the first flights the rest. Building two legs first would have saved 3 kB more, and gave up the choice of the nearest leg.

An exit booked its destinations' small answers as bulk, which it could not slow, and so granted its links too much. Full of chat, it lost 4% of its
packets. With that mended and the shared turn, the median wait after the 63% loss fell from 2.5 s to 0.6 s in the replay.

Admitting everyone also means hundreds of backlogged downloads at an exit. Each read four cells a second whatever its grant, and in the
`overload` scenario existing users' p99 climbed to 3 s. Reading one cell (`a8567f1`) holds it at 0.8 s.

In that scenario each newcomer sends a small message and then a large one. The two shared a TLS record, which went as bulk, so the first waited over 8 s at
p90 on real processes. Written apart (`2c0eeaa`), its p99 is 1.2 s. The replay sends attachments on circuits of their own, and never showed it.

## Steering

One exit in 20 is the entry's accomplice. The gain is its share of a day's messages over its fair share, among clients that stay.

| entry | a stream | 144 short runs |
| --- | --- | --- |
| reads the client's score, and fails all that it can afford: real client, relays and streams, 160 clients | 1.37 | 1.34 |
| the same with 40 clients, which vary by about 0.1 | 1.44 | 1.35 |
| and it warns of lag meanwhile: 40 clients, twice | 1.35, 1.27 | 1.36, 1.21 |
| or it loses the exit's long frames: 40 clients | 1.12 | 1.36 |
| the same, on the policy alone, 1,000 clients | 1.33 | 1.32 |
| also lets messages pile up for 9 minutes first | 1.45 | 1.33 |
| for half an hour | 1.08 | 1.07 |
| also has a twentieth of the middles, which lie, and fails legs to get them; in the long run | 1.28 | |
| fails a fifth at random; 22% leave | 1.24 | 1.24 |
| fails a third; over 99% leave, and the lucky rest are this exposed | 1.73 | 1.74 |
| fails all | all leave | all leave |

With a tenth of the exits broken so that every failure counts, 3 of 2,020 clients left an honest entry in a month.
The commands are `go test ./internal/directory/path -v -run 'Hostile|FewLeave|Lying' -scale 20` and
`go test ./lab/circuittest -v -run TestAccomplicesShare -steering-days 160`, with `-steering-sabotage` for the way to fail.

## What failed

- **Judging a circuit when it ends.** One that timed out lingered for ten minutes, so the entry had more draws first, and then the honest spare was charged.
- **Counting only the client's own timeouts.** An entry that passed only pings stalled each short run until its user gave up, and was never left.
- **Free redraws on two middles' word, with the same middles for every exit.** Two liars could have condemned exits until the accomplice came up.
- **Taking the standby whenever the destination failed.** An inbox's restart moved all its streams to the small exits, and the longest wait was 33 s.
- **A long limit for a suspect leg in any transfer.** A middle that swallowed bulk then stayed for 30 s.
- **Holding back resends until the build is answered.** It made no difference to a crowd, and was never committed.

## Wrong guesses

- That the alarms worked, because small networks failed over in time. Their kind did not fit a cell's four bits, and each middle's own turn came soon enough to hide it.
- That the first message's 8 s in overload, or the slow recovery from an outage, lay only in the relays. Most of both was in the client.
- That 35 Mbit/s of exits have room for 29 of payload.

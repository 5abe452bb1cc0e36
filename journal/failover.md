# Failing over without being steered

[docs/failover.md](../docs/failover.md) has the rules. This is how they were chosen.

## The problem

In the first release a dead entry cost its senders 8 s, an idle source learnt of a dead exit after two minutes, and an entry
could fail rotations until 97% of a day's messages crossed its accomplice. The two pull against each other: whatever makes a
client move quickly, an attacker can feign and a queue can mimic.

Replay figures come from `go test ./internal/lab/replay -v -run 'TestFailoverAtPeak|TestCongestionAtFullLoad' -failover-seed N`. The
replay has no prekeys, so a rebuild there takes one round trip more than in a real network. Real figures are from `lanternpost testnet run`,
one run each, on a shared 32-core machine that was 50 to 99% busy.

## Results

Real processes: 40 relays, 1,000 users, load 0.5, and one of the largest entries or exits struck. The waits are of the small messages
whose own entry or exit was struck, in seconds.

| p99, for a kill, a pause and a cut | first release | now | aim |
| --- | --- | --- | --- |
| senders whose entry fails | 7.8, 8.3, 7.6 | 2.03, 2.23, 2.13 | 2 |
| senders whose exit fails | 3.1, 3.2, 3.6 | 2.24, 1.84, 2.05 | 2 |
| 200 idle recipients, a third of whom lose their exit in the second before the reply | not measured | 2.1, 2.2, 2.5; at most 4.4 | 3 |
| the same for an entry, with a keep-alive of 25 s | not measured | at most 20.3 | 28 |

In the replay of `peak` (seeds 11 and 12), struck users' messages in the five seconds after the fault had a p99 of 1.7 to 1.9 s for
an entry and 1.95 to 2.4 s for an exit. Idle recipients whose exit failed had 2.5 to 3.0 s. Those streams' keep-alives were about 5 s old,
so the worst for an entry is about 27 s. An idle stream moves 1.47 MB a day, against 1.5 before.

Noticing takes 0.9 to 1.5 s, and the rest is round trips of up to 0.65 s. Noticing sooner would take more queues for deaths.

| real processes | first release | now |
| --- | --- | --- |
| a tenth of the relays and client hosts cut for 20 s: p99 of users whose own host is up | not reported | 1.1 s; 2.3 and 2.4 s in the replay |
| an entry and an exit die at load 0.35, half of it chat: p99 of the struck | 10.5 s | 2.3 s |
| twice the capacity offered in attachments: newcomers' first message, p99 | 27.3 s | 1.7 s; 1.2 to 4.2 s in the replay |
| 1,000 cold users in 2 s: p99 of those who were there | 2.23 s | 0.78 s; 1.29 s on a machine with three times too much to do |
| the same: newcomers' p50 and p99 | 3.5, 7.1 s | 1.6, 7.5 s |
| an inbox restarts for 5 s: the longest wait | 11.9 s | 6.6 s |
| 63% of exit capacity and the largest entry die, with 29 Mbit/s offered to the 35 that are left: goodput; never answered; p99 of the struck | 15.7; 29; 53 s | 17.6; 0; 41 s |
| that exit alone, with 19 Mbit/s offered: goodput; time until p99 is under 2 s | 17.0; 20 s | 14.6; 18 s |

The last two are misses. Half of those bytes are chat, which alone fills about 85% of the remaining exits' lines in the first. With the
two relays absent from the start, the replay carries 15 Mbit/s too. Then 1,180 rebuilds, or 780 in the second, must pass through what is left, with their backlog.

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

Circuits that failed or moved when no relay died, of about 1,000, on seeds 11 and 12:

| bottleneck | failed | moved to the spare |
| --- | --- | --- |
| `narrow`; chat at load 0.9; TCP in 1.5 s buffers; clients' lines at a fifth of their load | 0, 0 | 0, 0 |
| attachments at load 2 | 0, 0 | 0, 0 |
| six relays short of CPU | 0, 0 | 2, 0 |
| four relays at a third of their load, behind 2 s buffers | 4, 0 | 0, 2 |
| six relays policed, the largest to a tenth of its load | 2, 1 | 0, 0 |
| the same behind 2 s buffers | 36, 0 | 342, 238 |

On other seeds `narrow` once moved one circuit, and attachments two. So this does not hold without exception: a relay that delivers nothing for a second
looks paused, and a pause must cost two seconds. A moved circuit is not closed, and keeps its exit.

Before `fd5404e`, a stream's 10 s timeout, the 8 s limit for an exit and the 4 s limit for an outage closed up to 148 circuits in one such run.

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
`overload` scenario existing users' p99 climbed to 3 s. Reading one cell (`a8567f1`) holds it at 0.8 s. In `exit-falls` it still climbs to 4 to 7 s
after twenty seconds, where the first release stayed under 1.2 s. There the exit's estimate of its inbound line drifts back to the 50 Mbit/s
that it is configured with, while 12.5 arrive.

## Steering

One exit in 20 is the entry's accomplice. The gain is its share of a day's messages over its fair share, among clients that stay.

| entry | a stream | 144 short runs |
| --- | --- | --- |
| reads the client's score, and fails all that it can afford: real client, relays and streams, 40 clients | 1.31 | 1.30 |
| the same, on the policy alone, 1,000 clients | 1.33 | 1.32 |
| also lets messages pile up for 9 minutes first | 1.45 | 1.33 |
| for half an hour | 1.08 | 1.07 |
| also has a twentieth of the middles, which lie, and fails legs to get them; in the long run | 1.28 | |
| fails a fifth at random; 22% leave | 1.24 | 1.24 |
| fails a third; over 99% leave, and the lucky rest are this exposed | 1.73 | 1.74 |
| fails all | all leave | all leave |

With a tenth of the exits broken so that every failure counts, 3 of 2,020 clients left an honest entry in a month.
The commands are `go test ./internal/directory/path -v -run 'Hostile|FewLeave|Lying' -scale 20` and
`go test ./internal/lab/circuittest -v -run TestAccomplicesShare -steering-days 40`.

## What failed

- **Judging a circuit when it ends.** One that timed out lingered for ten minutes, so the entry had more draws first, and then the honest spare was charged.
- **Counting only the client's own timeouts.** An entry that passed only pings stalled each short run until its user gave up, and was never left.
- **Free redraws on two middles' word, with the same middles for every exit.** Two liars could have condemned exits until the accomplice came up.
- **Taking the standby whenever the destination failed.** An inbox's restart moved all its streams to the small exits, and the longest wait was 33 s.
- **A long limit for a suspect leg in any transfer.** A middle that swallowed bulk then stayed for 30 s.
- **Holding back resends until the build is answered.** It made no difference to a crowd, and was never committed.

## Wrong guesses

- That the alarms worked, because small networks failed over in time. Their kind did not fit a cell's four bits, and each middle's own turn came soon enough to hide it.
- That 35 Mbit/s of exits have room for 29 of payload.

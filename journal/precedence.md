# Attachments at a full exit

## The problem

On `peak` at load 0.8 the slowest 1% of attachments waited 30 s or more on half of the seeds. Listing them by stream and exit showed one cause.
Exits are the scarce position, and users draw them at random. So on most seeds an exit or two are offered 0.95 to 1.07 of their line as payload, of
which a line carries about 0.88. The backlog has to wait somewhere. With equal shares it fell on the few users who had several attachments
queued on one stream, 4 to 10 MB ahead of the slowest one.

An exit's reading from its destination was a wrong guess. It reads at its grant, so a download that waits for a full line has an open window and nothing to send.

A fluid model of the exits, with the same scenarios and no protocol, matched the replay within a fifth. It gave the bounds, as medians over 30 seeds:

| Rule, with no loss to the protocol | Median, s | p99, s | Nearly the worst seed's p99, s | Goodput, Mbit/s |
| --- | --- | --- | --- | --- |
| Equal shares | 1.6 | 25 | 40 | 275 |
| A share that doubles each second after 6 s, to 16 times | 1.7 | 19 | 29 | 279 |
| Transfers in turn, oldest first | 2.4 | 17 | 27 | 283 |

So none of these rules keeps the p99 under 22 s, or goodput over 278 Mbit/s, on every seed. That would take moving users off a full exit, and load must never pick a relay.

## Options

Each row is the mean of `go run ./bench/replay -exact -load 0.8 -seed N peak` over seeds 1 to 8, in a build that gives each user the same path in every row.

| Design | Median, s | p99, s | Goodput, Mbit/s | Small p99, ms |
| --- | --- | --- | --- | --- |
| Equal shares | 1.78 | 27.1 | 277.6 | 602 |
| Half a share past 500 kB, and up to 16 once behind (`d26d409`) | 1.88 | 21.5 | 275.5 | 604 |
| The same, where slow exits keep 2.5 Mbit/s free and not 4 | 1.79 | 21.5 | 278.3 | 610 |
| That, without the half share | 1.79 | 21.0 | 280.1 | 609 |
| That, with 8 ms more queue at a full line and with the half share | 1.77 | 20.5 | 279.8 | 617 |

We kept the growing share without the half share (`dd7d6a7`). The model had promised a median of 1.2 s from favouring young transfers, and the replay showed no gain.
The smaller reserve and the longer queue both bought goodput with small messages' time, and the reserve left three attachments unfinished on one seed, so neither was kept.

The kept design gave p99s of 20, 15, 24, 22 and 41 s on seeds 1, 2, 3, 4 and 6, where equal shares gave 33, 18, 32, 31 and 47. Goodput was 278, 283, 274, 271 and 268, as before.
On `narrow`, over six seeds, the attachments' p99 fell from 37 to 33 s, and goodput rose from 172 to 174 Mbit/s.

## What failed on the way

- **Cells left on a leg kept their old precedence.** The sender had turned to other legs, and those cells held it up for 20 s. A link now ages a queue that gets no new cell.
- **A round robin ignored the shares,** by reading, since a link's own bucket ends its turn. The scheduler is now a start-time fair queue.
- **Busy conversations starved.** A full exit sends them as bulk, and at one share against 16 the small p99 of `narrow` was over 2 s on two seeds of six.
  Giving every transfer's first 32 kB the highest precedence cured that, and cost `peak` 2 Mbit/s. Letting chat age as bulk does (`643c47f`) cured it too, and was kept.
- **The factor was applied after a peer's limit,** so one that lied counted 16 times. It now counts against the limit (`4bfcdbf`).
- **One burst of loss made a full node policed for good** (`1b85c21`). It then never overbooked, and the largest exit used 0.91 of its line and not 0.94.

## With fresh seeds, and beside Tor

These are of `cae9afa`. In the replay, seeds 11 to 16 gave p99s of 34, 14, 23, 18, 18 and 31 s, medians of 1.6 to 1.9 s, and goodputs of 277, 287, 274, 273, 291 and 275 Mbit/s.
Seeds 13 and 16 left 3 and 13 attachments unfinished. So only two seeds of six keep the aim of 22 s and 278 Mbit/s.

The referee played each scenario for 60 s, alone on 32 cores of a busy host. Each cell has Tor's figure and then ours. A star marks a run that was invalid because the emulator ran late.

| Scenario and seed | Goodput, Mbit/s | Median, s | p99, s | Unanswered | Small p99, ms | Relay CPU, s/GB |
| --- | --- | --- | --- | --- | --- | --- |
| `peak` at 0.8, 9301 | 233\*, 262\* | 5.0, 3.2 | 55, 28 | 27, 0 | 2502, 847 | 38.5, 23.6 |
| `peak` at 0.8, 9302 | 275\*, 267\* | 1.8, 1.6 | 52, 30 | 20, 0 | 1343, 646 | 36.4, 17.7 |
| `peak` at 0.8, 9303 | 273\*, 278 | 2.1, 1.5 | 37, 28 | 11, 0 | 1197, 572 | 35.1, 16.4 |
| `peak` at 0.9, 9304 | 289\*, 276 | 3.2, 5.5 | 52, 26 | 33, 0 | 1932, 594 | 35.6, 16.8 |
| `narrow`, 9305 | 183, 178 | 1.7, 1.8 | 27, 30 | 0, 0 | 2010, 807 | 39.8, 18.9 |

The referee's p99s are at the upper end of the replay's. Its runs were not traced, so we do not know whether that is their draw of paths or a difference.

## How near the limit is

A second pass gave the fluid model the replay's own paths, on seeds 1 to 8 at load 0.8. Of 988 attachments that waited over 15 s, 965 were at an exit that was offered 0.87 of its line or more.
No entry or middle stood out. Such exits ran 91 to 97% full, and a census of the largest gave 0.90 bytes of payload for each on its line. The rest is nearly all headers,
so a line that never idled would carry 2 to 3% more. The model has exits that carry 0.87, the distance of the longest leg, and no other limit.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | Median, s | Goodput, Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The fullest exit's offer | 1.29 | 1.11 | 0.97 | 1.01 | 0.97 | 0.96 | 1.08 | 0.96 | | |
| The replay's p99, s | 37 | 25 | 17 | 22 | 15 | 15 | 19 | 15 | 1.90 | 278.5 |
| The model's, with today's rule | 32 | 23 | 15 | 18 | 14 | 12 | 18 | 13 | 1.25 | 282.0 |
| The model's, oldest attachment first | 29 | 19 | 10 | 14 | 9 | 9 | 15 | 8 | 1.89 | 288.4 |

On seed 1 the two busiest users drew an exit of 9.3 Mbit/s. Its 60 s of traffic need 89 s of that line, and the run ends after 90, which is why 14 attachments went unanswered.
Oldest first is out of reach, because a circuit sees bytes, and not when each attachment began to wait.

The model's median becomes 1.58 s with TCP's slow start between the exit and the destination, and at most 12 Mbit/s for a circuit. So a median of 1.2 s would need
a rule that favours some attachments, or emptier large exits.

| Design, on seeds 1, 2, 4, 6 and 7 | Median, s | p99, s | Goodput, Mbit/s |
| --- | --- | --- | --- |
| Unchanged | 1.81 | 23.6 | 278.2 |
| Eight shares for a transfer's first 400 kB | 1.84 | 25.2 | 274.2 |
| Behind is measured at 1.5 MB a second, not 0.5 | 1.87 | 23.5 | 277.6 |

Neither gained, so neither was committed. The model had promised a fifth off the median for the first. In the replay it took an eighth off attachments of 200 to 400 kB, and added a tenth to those over 800 kB, and the median lies between.

In runs of 24 s on three seeds the median was 1.53 s. These left it between 1.52 and 1.55: a first window of 1,024 cells with 400 ms of backlog, first grants three or four times as large, four times the overbooking, and
later link reports. Offering slow middles only their share gave 1.48 s, and took the least used band from 0.94 to 0.82.

The reserve on slow exits is the one strong lever. The model, with slow start, gave this over 48 draws of paths:

| Reserve, Mbit/s | Median, s | Goodput, Mbit/s | Draws with a p99 over 22 s | With some unanswered |
| --- | --- | --- | --- | --- |
| None | 1.36 | 284.6 | 28 | 11 |
| 2.5 | 1.48 | 283.3 | 17 | 8 |
| 4 (kept) | 1.70 | 279.6 | 11 | 0 |
| 6 | 2.15 | 271.1 | 16 | 1 |

On the referee, `95cb334` had 280, 277 and 276 Mbit/s on seeds 9301 to 9303, medians of 2.2, 1.8 and 1.5 s, and p99s of 16, 16 and 42 s. `8b727a2` had 266, 275 and 272; 2.5, 1.7 and 1.6; and 22, 47 and 42.
Of [the later three pairs](release-figures.md#beside-tor), we lost the last in goodput and median. That run took 25 s of CPU for each GB and not 17, and 4.61 wire bytes for each of payload and not 4.52. It was not traced.

[Lines that chat nearly fills](full-of-chat.md) has the same limit for small messages.

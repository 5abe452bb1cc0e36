# Repairing a lost tail

## The problem

A stream whose last cells were dropped in a long jam could stand for over a minute on an idle network. In the replay of `middles-policer-uploads` on seed 3,
one upload timed out five times in 68 s before its 280 cells had all been sent again. The jam's round trip kept each timeout near 24 s, and each step of
the repair (1, 8, 64 cells) waited for one. Real processes had shown 55 s.

The trace showed one more fault. Repeats that were only queued counted as gaps, and were sent again at every timeout.

## Options

Each row keeps the changes above it. "Crowd" is the median wait of earlier users in `TestCrowdOfNewcomersDoesNotHoldUpThoseWhoWereThere`, seed 1.
"Pause" is how many of 100 runs of `TestBulkPausesForMeasuringThoughTheLinkHasRoom` failed, in which bulk stands still for 2 s and chat passes.

| Rule | Crowd | Pause |
| --- | --- | --- |
| A timeout for each step (`cdaef5f`) | 0.38 s | 10 |
| Timeouts of at most 8 s, steps that follow acknowledgements, and any delivery ends the back-off | 1.08 s | not counted |
| Chat awaits a second timeout unless it has waited 4 s, and only a long back-off ends early | 0.38 s | 37 |
| One halving of the window for each repair, and a late step waits a timeout (`c75927b`, kept) | passes | 0 |

The two middle rows were not committed. The first guess, that any delivery should end any back-off, was wrong: behind a queue it let delay make work again.

With the kept rule, `middles-policer-uploads` passes on seeds 1 to 8. Of the 63 bottlenecks on seed 1 only `exit-queue-chat` fails, at 0.83 of its goodput (0.76 before).
It has not been run on real processes. A node whose budget for guesses is spent still skips a stream's first two timeouts, so that stream may wait 24 s.

## What it did not mend

Lost tails were suspected of causing attachments' long p99. They do not.

| `go run ./bench/replay -exact -seed N` | Attachments' p99 before | After |
| --- | --- | --- |
| `-load 0.8 peak`, seed 1 | 35.3 s | 34.9 s |
| `-load 0.8 peak`, seed 3 | 33.5 s | 38.2 s, and 3 unfinished at the run's end |
| `-relays 30 -duration 40s narrow`, seeds 1 to 3 | 30.8, 27.5, 32.6 s | 31.4, 27.9, 32.4 s |

On seed 1, none of the 25 longest transfers of `peak` had a timeout, and one of those of `narrow` did. Those that were read in detail advanced steadily, at about 20 cells a second
while `narrow`'s trunks were narrow and 50 to 130 in `peak`. So they appear to wait for their share of a full line. Letting a window grow to 64 cells despite a queue
gave 34.5 and 37.3 s on `peak` (9 unfinished on seed 3), and 28.4 and 26.7 s on `narrow`'s seeds 1 and 2, and was not kept. A share that grows with a transfer's wait is untried.

On seed 3 of `peak`, the transfer that was still running at the end had no timeout. It moved about 200 cells a second with an open window, little queue and nothing unsent,
so its writer was the limit. Some slow transfers on seed 1 look the same. The exit's reading from its destination is the next place to look.

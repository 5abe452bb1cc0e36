# What the fixes since cc7f4c5d cost

We timed cc7f4c5d and 978a86f3 alternately, three times each, alone on 32 cores of an AMD EPYC. Nothing was tuned. The table has every run, in order.

| | cc7f4c5d | 978a86f3 |
| --- | --- | --- |
| A whole `send` of a short text, median of 41, in ms | 320, 331, 336 | 339, 336, 327 |
| The worst of those 41 | 464, 826, 575 | 547, 528, 469 |
| A warm message and its receipt, median, in ms | 1.89, 1.93, 1.92 | 1.98, 2.04, 2.27 |
| Its p99 | 16.9, 14.1, 16.6 | 16.7, 16.4, 16.5 |
| A receipt at 5,000 messages a second, median, in ms | 12, 12, 12 | 12, 12, 13 |
| Its p99 | 54, 40, 33 | 48, 40, 108 |
| The inbox's CPU for each of those, in µs | 353, 334, 325 | 346, 335, 357 |

The first two rows ran `lanternpost send` against `testnet up` and a lone inbox. The next two are `go test -bench WarmMessage -benchtime 150x`, and the rest `bench/inbox/forwarding.sh --rate 5000 --for 8s`.

Only the warm message's median is clearly worse, by about 0.1 ms. That fits [the added sync](bug-dropped-write-looks-torn.md), and will be more on a disk whose syncs are slow.

Not timed: replicas and PostgreSQL, where a service's forwarded change takes one more round trip; files, which `send` now reads through first; and a full exit.

## With the later fixes

The same method compared cc7f4c5d with 0bf403f0, without the whole `send`. The host kept the last run's cores waiting for 26 s, and the others' for under 5.

| | cc7f4c5d | 0bf403f0 |
| --- | --- | --- |
| A warm message and its receipt, median, in ms | 2.11, 2.08, 2.54 | 2.82, 2.64, 3.45 |
| Its p99 | 20.7, 14.2, 17.3 | 17.3, 17.6, 59.3 |
| A receipt at 5,000 messages a second, median, in ms | 13, 13, 13 | 14, 13, 17 |
| Its p99 | 38, 90, 32 | 143, 46, 89 |
| The inbox's CPU for each of those, in µs | 394, 389, 387 | 388, 372, 411 |

The warm median is now worse by 0.6 to 0.9 ms. We did not find out whether that is this host's slower syncs or a later fix.

## With 3de4a4e5

The method was the same, and the host was quiet.

| | cc7f4c5d | 3de4a4e5 |
| --- | --- | --- |
| A warm message and its receipt, median, in ms | 1.89, 1.75, 2.23 | 2.45, 2.45, 2.52 |
| Its p99 | 16.2, 16.5, 21.2 | 13.9, 17.2, 16.3 |
| A receipt at 5,000 messages a second, median, in ms | 12, 12, 12 | 12, 12, 13 |
| Its p99 | 30, 44, 33 | 45, 55, 111 |
| The inbox's CPU for each of those, in µs | 359, 339, 357 | 349, 337, 366 |

The warm median is worse by about half a millisecond, and the loaded p99 was worse in every run.

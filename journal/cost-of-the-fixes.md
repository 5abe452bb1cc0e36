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

Only the warm message's median is clearly worse, by about 0.1 ms. That fits [the added sync](bugs/dropped-write-looks-torn.md), and will be more on a disk whose syncs are slow.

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

## Holds, names and preconditions

**Problem.** With three replicas at 15,000 messages a second, receipts' p99 [had doubled since 81d37841](gaps-and-pairs.md), and a quarter more bytes were written. Nobody knew why.

**The added bytes are the [names](names-and-lists.md). The inbox's CPU time has not measurably risen.** The doubling of p99 did not show again, but this machine was too noisy to rule it out.

### Method

Each run is `bench/inbox/cost.sh --streams 2000 --rate 15000 --for 6s`, which is 90,000 messages without keys. The inbox and the load shared four cores of a machine whose load average was 60 to 78, and the commits ran alternately.
A temporary counter in `txn.finish` added up rows and bytes by table. The machine could not count instructions. The counts pointed at one change, so the commits between were not bisected.

### The cause

| For each message, in a lone inbox | 81d37841 | 22bd6e28 | The trial below |
| --- | --- | --- | --- |
| The message's entry, bytes | 492 | 498 | 496 |
| The stream's record, bytes | 388 | 590 | 510 |
| Texts' rows, and their bytes | None | 0.9, 38 | 1.0, 42 |
| The totals' row, with its count of syncs | 0.01 | 0.01 | 0.01 |
| All other rows, bytes | 55 | 55 | 55 |
| Allocations, with connecting and reading back | 70 | 81 | 79 |

Nearly every message rewrites its stream's whole record, which now has a filter of 128 bytes and up to eight texts of about 18 bytes. With the texts' rows, a message writes 26% more to the database.
We had suspected the count of syncs and the proof. The count adds no row here, and neither was among the profile's largest items. The commit goroutine went from 5.9% to 6.9% of all samples, in one pair of profiles.

| Three runs | 81d37841 | 22bd6e28 | The trial below |
| --- | --- | --- | --- |
| Lone: MB written | 249, 248, 245 | 298, 296, 257 | 285, 286, 253 |
| Lone: CPU, s | 10.1, 9.4, 9.0 | 9.6, 9.6, 9.2 | 9.4, 10.6, 9.7 |
| Lone: commits | 727, 743, 693 | 713, 710, 243 | 709, 718, 245 |
| Lone: p99, ms | 30, 39, 93 | 51, 31, 198 | 32, 35, 208 |
| Replicas: MB written | 626, 618, 624 | 695, 694, 704 | 653, 643, 624 |
| Replicas: CPU, s | 22.2, 22.0, 21.7 | 21.5, 21.2, 21.3 | 21.9, 20.8, 20.3 |
| Replicas: commits | 5,486, 5,195, 5,406 | 3,610, 3,500, 3,918 | 3,487, 3,392, 3,063 |
| Replicas: p50, ms | 36, 39, 35 | 52, 52, 48 | 57, 67, 75 |
| Replicas: p99, ms | 198, 175, 187 | 162, 246, 253 | 192, 340, 443 |

Replicas now make a third fewer commits, and their median receipt is about 14 ms later. That fits a commit's wait for both peers, but we did not test it apart. Their equal CPU time may hide dearer messages behind fewer commits.

### A trial that was not kept

In 020d915e, a stream with more than eight texts keeps none in its record, since each gets a row in the end. That saves 80 bytes a message, which was 4% of a lone inbox's writes.
But replicas' p99 was higher in all three pairs above. In three more, with the order reversed, it was 134, 407 and 132 ms against 113, 159 and 130, and they wrote 698, 627 and 675 MB against 736, 707 and 722.
That may be noise, since one program's p99 ranged from 113 to 253 ms. Six pairs of six outweigh so small a saving, so the trial was removed. It deserves a run on a quiet machine.

### Not tried

- The filter could have a row of its own, written once in eight texts. That should save 112 bytes a message, but a named text would need a second read whenever its stream is not cached.
- Texts' rows go through the cache of records, where they take room from streams and are seldom read.
- Replicas could pace their commits, and followers could merge their writes.

# An inbox that works on a beat

**Problem.** On a slice of the full network, inboxes took a quarter to a third of our CPU. A profile showed little of that in
messages. The inbox synced about 190 times a second, because each reply, each `Keep` and each piece of a file started a commit, and
every arriving segment woke a thread.

**Method.** One machine's worth of the slice, with the variants side by side on a busy 32-core AMD EPYC guest. Each row is one run,
so differences of under a tenth mean little, and waits include the machine's own.

    lanternpost testnet run peak --relays 12 --median 20Mbit/s --users 800 --clients 1 --inboxes 1 --authorities 1 --lanes 500 \
        --probe-rate 1000Mbit/s --probe-interval 24h --epoch 10s --turnover 10m --seed 31 --load 0.46 --duration 20s --drain 10s

| Between commits | Inbox cores per Gbit/s | Warm p50 / p99, ms | Reply p50, ms |
| --- | --- | --- | --- |
| Sources gather for 5 ms, and the service never waits, as in faa8cd6 | 8.6 | 177 / 523 | 46 |
| Everything waits for a 10 ms timer | 6.8 | 197 / 568 | 68 |
| The whole process sleeps until the 10 ms beat (kept) | 5.9 | 203 / 595 | 74 |
| The same, but replies are committed at once | 6.7 | 190 / 564 | 59 |
| The whole process sleeps until a 20 ms beat (kept for a machine that is short of CPU) | 5.3 | 218 / 575 | 90 |

In those runs a read still queued for a commit, and so waited for a beat too. With the rebuilt store, where it does not:

| | Inbox cores per Gbit/s | Warm p50 / p99, ms | Reply p50, ms |
| --- | --- | --- | --- |
| The old store and its gathering | 9.3 | 182 / 530 | 50 |
| The new store, with no gathering | 11.1 | 181 / 536 | 50 |
| The new store on the beat | 6.2 | 186 / 539 | 57 |

So a third of the inbox's CPU goes, for 4 to 9 ms. Both the timer and the whole sleep are in commit 38e5458, since an inbox that does not
own its process, or that needs several threads, can only use the timer. On PostgreSQL the round trips already make a beat.

**Who must not wait.** A beat turns anything that waits for its own last step into 100 steps a second. So it runs only while streams take
at least 200 turns a second at the store. It stops for a connection that has filled its read-ahead, for a service that reads messages over
100 ms old, and for one that makes its calls one after another. With `bench/inbox` on three cores, against faa8cd6:

| Load | faa8cd6 | On the beat |
| --- | --- | --- |
| 50 messages a second: p50 / p99 | 2.1 / 9 ms | 2.1 / 12 ms |
| 2,000 a second | 6.0 / 12 ms | 8.3 / 19 ms |
| 50,000 a second | 442 / 766 ms | 250 / 452 ms |
| One upload alone | 143 MB/s | 147 MB/s |
| One upload beside 1,000 messages a second | 67 MB/s; chat 6.7 / 69 ms | 80 MB/s; chat 12.5 / 125 ms |

**What failed.** We guessed that a receipt for each 64 KiB of an upload cost 2% of all packets, and held receipts until eight pieces were saved
(commit bbf2056). In the replay, relays sent 48.9 and 57.4 packets a message before, and 48.9 and 57.2 after. A receipt rides with an
acknowledgement that goes anyway.

## Idle connections, and their return

`go run ./bench/return taskset -c N bin/lanternpost` connects streams over plain TCP, kills the inbox and starts it again. The inbox had one core, and the
sources two others.

| | faa8cd6 | Now |
| --- | --- | --- |
| Resident for each of 9,000 streams, at rest | 41 kB | 16.5 kB |
| For each of 16,000 | 41 kB | 17.1 kB |
| 9,000 are all back after | 6.0 s | 6.7 s |
| Receipts meanwhile, on streams that are back: p50 / p99 | 254 / 1,220 ms | 31 / 242 ms |
| 16,000: half are back, and all | 8.0 and 8.8 s | 3.6 and 9.6 s |
| Receipts meanwhile | 1,228 / 1,451 ms | 18 / 48 ms |

We expected TLS buffers to be the memory. But a connection holds only 16 kB, and the rest was garbage, which the collector let grow to four times the heap.
Bounding it at 64 MiB and an eighth of the heap gave 21 to 25 kB, which is still what a busy inbox has. Returning it when the process comes to rest gave the table's figures.
A connection that has carried a message of 16 KiB or more holds 35 kB, because Go's TLS never shrinks its buffer.

A handshake costs about 0.6 ms. When thousands ran side by side, each of their steps queued behind all the others, so all finished last, and so did every receipt.
A turnstile now lets a few begin in each round of the scheduler. When the sources' own cores were crowded as well, the return of 9,000 took from 5 to 36 s, and one of 16,000 had not ended after about a minute.
We did not find out how much of that was the sources'.

**Since stored times are rounded,** a service counts as behind when it gets a full page. The first version also counted a call that only deletes, and asks for one message.
That turned the beat off for good: with `bench/inbox forward` at 2,000 a second, receipts took 28 to 40 ms (p50), against 10 to 17 once a page that is shorter than its call's refs no longer counted.

A full page alone came too late. A service that replied to one message after another fell up to 2 s behind, where `dadca897` kept it within 0.3 s (`TestABusyInboxLetsASerialServiceKeepUp`).
At the peak, a tenth of the replies were made over 489 ms after their receipts had arrived, which made `FailoverAtPeak` fail. So a page that is longer than the arrivals of 100 ms counts too, and that test's p99 fell from 1,923 ms to about 235.

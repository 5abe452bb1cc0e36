# Measuring the release

## The problem

[The results](../docs/results.md) had gathered figures from a dozen commits, many of them single runs. We measured the main ones again, on seeds that were new and fixed beforehand, and moved the rest here.

## Method

The cost run and the referee ran in turn with dadca897 or Tor, on a 32-core guest that ran nothing else. The host withheld 2 to 23 CPU seconds from each round of about 200 s.
The replay and the clients' figures had four cores of a shared guest. Failover and idle data ran side by side there, since neither depends on CPU time.

The testnet is part of the program, so each commit played on its own rig. [One earlier pair](cost-run.md) suggests that this flatters the ratio by 0.02.
dadca897 has no grid of lines, so we applied the commit "Play a long transfer on a grid of lines" to it, which changes only the lab.

The first pairs of the cost run, on seeds 63811 to 63813, were of 08b8c8ba. It took 13.1, 12.6 and 13.8 cores for each Gbit/s, against 18.4, 18.6 and 16.1. We ran it again because more changes to the transport had landed.
In the second pairs, relays, clients and inboxes took 7.0, 3.0 and 2.8 at the median, against 8.9, 3.2 and 5.4.
After those and the referee's runs, b95fea1b restored the older rule for shedding on a late machine. They were not repeated.

In its first run at load 0.5, Tor left 12 attachments unanswered, which is over 1%. No other run left any.

## The most load

A rule chose the loads beforehand. dadca897 began at `--load 0.20`, and was to move by 0.02, up after a pass and down otherwise. b95fea1b began at 1.6 times that, and fell by 0.04 after a failure.
Our limit of 180 s for a run was a mistake: dadca897 took about 90 s to start, so two of its runs were ended while they were still sending. They say nothing of what it carries.
The host withheld 738, 184 and 38 CPU seconds from dadca897's runs, and 333, 145 and 151 from the others.

In the complete pair, a Gbit/s took 20.2 cores and 12.9, and the machine was 67% and 76% busy. Those costs alone suggest 1.57 times the load. At 2.09 Gbit/s, goodput fell to 1.10.

## The inbox and the ways in

The inbox's runs alternated on a guest whose load average was 140 to 170. dadca897 ran with its own forwarding service, and with the driver for files from f9648828.

`BenchmarkWaysIn` has been rewritten since dadca897, and we did not establish that its short messages compare. They took 29 to 30 ms on a `Stream`, 21 to 22 in a `Conversation`, 41 to 42 by SOCKS5 and 99 to 132 by `send`.
In dadca897's they took 14 ms through the library (but once 1.5 s), 18 to 19 by SOCKS5 and 72 to 77 by `send`.

`bench/carry`, the surge and `narrow` were not measured again.

## Earlier figures

These stood on the page before. Here the *previous release* is faa8cd6.

### The whole system's CPU

The *cost run* is 48 relays and 3,200 users with links as sparse as at the full size, on 32 cores: `bench/cost.sh bin/lanternpost SEED`. The two commits ran alternately on seeds 9111 to 9113.

| | dadca897 | 80d6d58d |
| --- | --- | --- |
| Cores for each Gbit/s | 18.1, 16.4, 16.5 | 11.7, 12.5, 12.2 |
| The emulator's and the simulated users' part of those, in one smaller pair | 13% | 11% |
| Warm p99, ms, where distance takes about 500 | 553, 571, 534 | 550, 544, 545 |

That is 0.74 of the cores, or about 0.76 without the rig. How much more load the same machine carries [has not been shown](cost-run.md).

On four cores (`bench/carry`, two pairs of runs), an entry carries 143,000 to 159,000 messages a second and an exit 101,000 to 113,000, which is 2.0 to 2.4 times what dadca897 does.
Offered 1.6 to 2 times its best bulk, after 7 s a middle keeps at least 90% of it, an exit 87% and an entry 70%.

### When only a CPU is short

Each case is thousands of mostly idle streams that send 24,000 small messages in 80 s, with every process on three cores of a busy machine.

```sh
go run ./bench/scenarios crowded-inbox case/ --seed 2471
taskset -c 0-2 lanternpost testnet run case/ --epoch 1m --probe-interval 24h --warm-up 35s
```

| Case | Previous release, seeds 61 to 63, a day earlier | Commit 4722eb6, seed 2471 |
| --- | --- | --- |
| `crowded-inbox`: an inbox with 9,000 streams is down for 5 s. | 12,795 to 18,006 are never answered, and over 2,700 circuits break. | All are answered within 8.0 s, and no circuit ends. |
| `exit-pauses`: the only exit of 9,000 streams stops for 2 s. | Up to 17,923 are never answered. | All within 2.3 s, or 2.6 on two cores, and no circuit ends. |
| `gateway`: one client has 5,000 streams, and its entry restarts. | 10 to 123 are never answered. | All within 0.7 to 2.8 s in four runs, and no circuit ends. |

On five cores, `sudden-surge --users 3000 --chat 0.35` (`--epoch 1h --warm-up 15s`, seeds 9301 to 9303) gives chat a p99 of 0.88 to 1.04 s, and a p99.9 of 1.1 to 1.3.
With all the chat, which does not fit, one run had a p99 of 5.3 s. Far past its limit, a machine [still loses most of its goodput](stalls.md).

### Beside Tor

The [referee](../bench/referee/README.md) plays the same 60 relays, 1,500 users and traffic on both systems, through SOCKS5. Tor is 0.4.9.11 with `TCP_NODELAY`.
The systems ran alternately, alone on 32 cores. This is commit a1bd5191, from `sudo bench/measure.sh SYSTEM -seed N -duration 20s peak` on seeds 7401 to 7403.

| `peak` | Tor | Lanternpost | Median ratio |
| --- | --- | --- | --- |
| Small p99, ms | 694, 744, 952 | 566, 583, 711 | 0.78 |
| Attachments' median, s | 1.15, 0.96, 1.24 | 0.97, 0.83, 1.03 | 0.84 |
| Their p99, s | 8.6, 16.5, 14.3 | 8.7, 6.3, 5.9 | 0.41 |
| Relay CPU, s/GB | 38.0, 41.3, 38.8 | 19.7, 18.9, 19.1 | 0.49 |

Commit 9b3ca411 has one valid pair at each of loads 0.5 and 0.8. Its attachments' median was 0.82 and 0.83 of Tor's, their p99 0.61 and 0.62, and its CPU 0.42 and 0.44.
In [four more pairs](short-transfers.md) the host withheld CPU time, and our median was then 0.4 to 4.4 times Tor's.

The other scenarios were last run on earlier commits.

| Scenario | System | Small p99, ms | Goodput, Mbit/s | Attachments' median, s | Their p99, s | Relay CPU, s/GB |
| --- | --- | --- | --- | --- | --- | --- |
| `peak` at load 0.8, seeds 9301 to 9303 | Tor* | 2502, 1343, 1197 | 233, 275, 273 | 5.0, 1.8, 2.1 | 55, 52, 37 | 38.5, 36.4, 35.1 |
| | Lanternpost, cae9afa | 847*, 646*, 572 | 262, 267, 278 | 3.2, 1.6, 1.5 | 28, 30, 28 | 23.6, 17.7, 16.4 |
| `narrow`, seed 9305 | Tor | 2010 | 183 | 1.7 | 27 | 39.8 |
| | Lanternpost, cae9afa | 807 | 178 | 1.8 | 30 | 18.9 |

A star marks runs that the referee called invalid, because its emulator ran late. Commit cae9afa has the naps of 5 ms, which take a seventh less CPU than today's and add about 50 ms to the p99.
At load 0.8 Tor left 11 to 27 attachments unanswered, and we left none. This is that load beside the first release, on 16 cores of a busy machine. Neither left any unanswered.

| Seeds 9401 to 9403 | Goodput, Mbit/s | Attachments' median, s | Their p99, s |
| --- | --- | --- | --- |
| 8b727a2 | 261\*, 275\*, 277 | 2.1, 2.3, 1.9 | 40, 28, 25 |
| 37b403e | 281\*, 277, 265 | 1.8, 1.9, 2.6 | 13, 27, 21 |

In the replay, 62f20ab has a p99 of 14 to 28 s on seeds 11 to 16, and leaves nine unanswered on one. Nearly all slow attachments are at [exits that drew more than their lines carry](precedence.md#how-near-the-limit-is).

**On `narrow`, small messages are still slower than in the previous release.** On seeds 7411 to 7413 their p99 is 744, 633\* and 722 ms, against 640, 641 and 660. [The journal](gathering.md#overbooking-and-chat) has what is known of the cause.

### Lines and failures

These come from the [replay](../docs/testing.md#the-replay), on commits from cae9afa to 792eb4d.

| Case | Method | Result |
| --- | --- | --- |
| Three times the load that a bottleneck carries, in 63 cases | `go test ./lab/replay -run ThreeTimes -every-bottleneck -timeout 1h -v` | With each case played alone at 48363fa, the worst carries 0.87 of its best goodput on seed 1. On seeds 2 and 3, [eight runs fail](chance-failures.md#still-open), and the worst carries 0.61. |
| A line shared with TCP, in 100 cases | The same, with `-run NeitherSide` | On seed 1, TCP gets at least 0.36 of a fair share, and our circuits 0.42. Other runs have given TCP 0.27. |
| `chat` at load 0.55 | `go run ./bench/replay -exact -load 0.55 -duration 15s -seed N chat` | At 62f20ab the p99 is 0.63 to 0.79 s on six seeds, and 1.2 and 3.0 s on two, where [an exit is full](full-of-chat.md). |
| An entry or an exit is cut off at peak load | `go test ./lab/replay -run FailoverAtPeak -failover-seed N -v`, seeds 3 to 14 and 21 to 24, at 03257d8 | Its senders' p99 is 1.75 to 2.05 s for an entry. For an exit it is 1.54 to 2.50 s, but 2.69 on seed 23. The previous release has 1.60 to 2.44 and 1.81 to 2.61. |
| An entry with one colluding exit in 20 | `go test ./lab/circuittest -v -run AccomplicesShare -steering-days 57 -search-rounds 200 -timeout 1h`, at 03257d8 | That exit gets 0.89 to 1.13 times its share of a day's messages. |

### Weights

`lanternpost sim run lab/sim/specs/SPEC.toml --seeds 831,832,833` runs the real rules in the [simulator](../docs/testing.md#the-simulator), with witnesses named for two thirds of the honest capacity.
The attackers' specs have 20% noise and miss a tenth of the calls. [The journal](weights-on-real-lines.md) has each spec's size, seeds and commit.

| An attacker's gain over its share | Mean | Best epoch |
| --- | --- | --- |
| A sixth of the capacity for 60 days, from the founding (`months-sixth`) | 1.06 to 1.09 | 1.25 |
| A third (`months-third`) | 0.93 to 0.96 | 1.01 |
| A fifth, with a crowd of identities (`fifth-founders-crowd`) | 1.05 to 1.07 | 1.08 |
| One line with 100 identities (`fat-link`) | 0.73 to 1.05 | 1.37 |

| With no attacker | Mean distance from the oracle's weights |
| --- | --- |
| Pairs lose 8% (`lossy`), or an eighth of the calls are missed (`missing`) | At most 4.7%, 7.9% |
| TCP competes (`competing`) | 5.0% |
| Relays share limits (`trunks`), and also overstate their lines (`trunks-overclaimed`) | 5.7%, 6.9% |

With 20% noise, a new gigabit relay has its full weight within ten epochs in 182 cases of 200 if it misses 2% of its drills, and in 58 of 80 if it misses a tenth.
In `noisy-shifts` (seeds 9701 to 9703), 2.6 to 2.9% of circuits cross a relay that is over 90% full, and 0.8 to 1.1% at an end. The worst seed seen gave 1.35%. [The journal](balance.md) has each remedy's gain and price.
In single runs of `go run ./bench/replay -messages -files-at-once -load 0.8 -seed 9711 peak`, with [each user's exits pinned](second-exit.md), attachments' p99 is 27 s, where dadca897 has 26. With `-two-exits` it is 17 s.
On real processes (`go test -tags trial ./bench/liars`, one run), a line that six identities share counts at most 0.91 times.

### One service

On four cores, a lone inbox forwards 14,300 to 16,700 messages a second, where dadca897 forwarded 7,700 to 8,550. At 5,000 a second (`bench/inbox/forwarding.sh --rate 5000 --for 8s`),
each takes 213 to 259 µs of CPU in place of 315 to 349. A GB of large uploads takes 2.6 to 3.2 s (`bench/inbox/cost.sh files --mb 1200 --median 16000000 --uploads 4 --rate 2000`), where dadca897 took 6.9 to 9.7 on another day. In files of 1 MB it takes 4.0 to 4.6.

**A replicated inbox held 35,000 a second for 400,000 users for five minutes, through one machine's loss of power.** It had 28 shards on 28 machines with six cores, and used 59 cores. Users connected straight to it.
All 10.5 million messages arrived once and in order. Outside the 20 s of the failover, 0.24% of receipts took 250 ms or more, and none took over 3.3 s.
The same machines carried about 100,000 a second for 45 s, with a p99 of 1 to 2 s. These are single runs, and [the journal](replicas-on-machines.md) has their commands.

The following are single runs of the third release on four-core machines, with PostgreSQL 15, a synchronous standby and 3 ms to each. Users connect straight to the inbox.
Every message is saved, read, forwarded, taken, deleted and checked. [The journal](several-databases.md) has all the rows and their commits.

```sh
go run ./bench/inbox forward --dir tips [--library]
go run ./bench/inbox users --inbox ADDRESS --processes HOST:PORT,... --count 8000 --rate 2600 --for 20s    # on each of two machines
```

| Case | Messages a second | The receipts' p99 |
| --- | --- | --- |
| One database and 16,000 users, through the library or the HTTP API | 5,080 | 0.21 s |
| The most that one database carries | 10,000 | 1.2 s |
| Seven databases and 400,000 users, on 16 machines | 17,300 | 0.76 s. In a second run, a quarter of the users had 1.1 to 1.5 s. |
| The most that several databases carry, for 10 to 15 s | 25,000 to 28,000 | 1.1 to 1.3 s |

Idle users leave a hung process in 37 s and a killed one in 60 s (`go test ./cmd/lanternpost -run OneAddress -v -streams 200 -keep-alive 0`).
A connection takes 18 kB of an inbox's memory at rest, and 24 to 36 kB in use.

### Clients

| What | Method | Result |
| --- | --- | --- |
| A 200-byte message, with no distance | `go test ./cmd/lanternpost -run - -bench WaysIn` | 21 ms on a newly connected `Stream`, and 34 ms through a `Conversation`. Before c765393, 20 ms by SOCKS5, and 69 to 93 ms by `send`. |
| 50 MB over relays of 60 Mbit/s | The same | 7.5 to 7.8 s by either type, and up to 8.8 s by the others. |
| Sealing | `go test -run - -bench Sealing .` | It adds nothing measurable to a short text, 0.14 s to 50 files of 20 kB, and 0.5 s to 100 MB. |
| 200 files of 20 kB, with no distance | `bench/many-files.sh --scenario $PWD/lab/testnet/testdata/fast` | `send` takes 1.2 s, and once took 2.4. `replies --into` takes 1.3 to 1.8 s. |
| A phone's peak memory, with 6,000 relays | `go test -v -run TestPeakMemory .`, before c765393 | 21 MB. |
| An idle stream's data | `go test -v -run TestIdleData . -timeout 0 -idle 12m` | 1.8 MB a day. |
| Radio wake-ups an hour | `go test . -v -run WakeUpsAnHour -listen 10m -timeout 0` | None after `Sleep`. When idle, about 145 with the default keep-alive, and 35 with one of 100 s. |

## Earlier black-box runs

The [black-box check](../docs/testing.md#the-black-box-check) ran for two to five minutes on four cores of a busy machine, on commits from cd1baa1a to b63da4c0.

| Seed and flags | Verdict |
| --- | --- |
| 66001, `--replicas 3`; 66003, `--replicas 5 --harsh`; 66010 and 77001, `--replicas 3 --harsh` | Held |
| 66004, `--postgres --spread --restores 15`; 66007, `--restores 15`; 77002, `--harsh` | Held |
| 66002, `--restores 15` | **Failed** on a warning that the manual allows. Its record passes the amended checker. |
| 66008, `--postgres --hang-ups` | **Failed** on one [needless warning](last-saves.md) among 64 losses told. |
| 66005, `--harsh`; 66006, `--replicas 3 --harsh` | **Failed** on an overloaded machine: the service was still behind at the end, and in the second, failover was slow and deleted text stayed 75 s. Both held on a quieter one. |

On several machines it last ran at ce69074, where it held with power loss and a partition.

# The second release's figures

These are the runs behind commit faa8cd6, as they were reported then. They include the full-size run that failed, which led to the
redesign of overload and of failing over. The current figures are in [results](../docs/results.md).

## Performance

Lanternpost beside Tor 0.4.9 on the [referee](../bench/referee/README.md): 60 relays of 1 to 326 Mbit/s in four
regions and 1,500 users, with default settings, through SOCKS5. Tor has `-nodelay`, its stronger form.

### Beside Tor

Each cell gives seeds 7301, 7302 and 7303 in that order, with waits in milliseconds. A dash is a run that the referee called
invalid (Tor on `chat`, where the emulator delivered packets over 3 ms late). `stall` ran on the first two seeds only.

| scenario | system | small p50 | small p99 | relay CPU (s/GB) | wire | goodput (Mbit/s) | senders that gave up |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | Tor | 275, 367, 277 | 672, 950, 714 | 39, 44, 37 | 4.85, 4.90, 4.85 | 159, 151, 158 | 0, 0, 0 |
| | Lanternpost | 234, 414, 237 | 539, 797, 576 | 23, 23, 23 | 4.59, 4.70, 4.61 | 172, 162, 168 | 0, 0, 0 |
| `chat` | Tor | -, -, 241 | -, -, 585 | -, -, 63 | -, -, 7.01 | -, -, 151 | -, -, 0 |
| | Lanternpost | 236, 375, 238 | 528, 694, 533 | 31, 32, 34 | 5.93, 5.94, 5.94 | 151, 150, 151 | 0, 0, 0 |
| `narrow` | Tor | 345, 462, 345 | 4842, 6092, 7674 | 44, 43, 44 | 4.87, 4.85, 4.89 | 180, 180, 175 | 49, 51, 47 |
| | Lanternpost | 248, 406, 250 | 577, 798, 577 | 25, 26, 22 | 4.71, 4.62, 4.74 | 172, 165, 175 | 0, 0, 2 |
| `stall` | Tor | 303, 361 | 9975, 8569 | 37, 41 | 4.88, 4.87 | 174, 173 | 102, 101 |
| | Lanternpost | 236, 404 | 536, 803 | 20, 23 | 4.60, 4.60 | 183, 182 | 0, 0 |

| column | meaning |
| --- | --- |
| small | A message and its reply of at most 4,096 bytes each, from when it is due until its answer is back. |
| relay CPU | The relays' CPU time for each GB that they sent. |
| wire | IP bytes sent by all hosts for each byte of payload. Three relays and no overhead would give 4. |
| goodput | Payload of the messages that were wholly answered by the last send. |
| senders that gave up | Connections that their sender closed after 10 s without progress. It then resends. |

Most of a small message's wait is distance: in six 20 s runs on the testnet, of `peak` at loads 0.5 and 0.8 and of `chat`, the warm p99
was 4 to 8% over it. At `peak`, every capacity band has at least 0.83 of the network's use, where Tor's
relays of 1 to 5 Mbit/s have 0.5 to 0.7.

Lanternpost does worse than Tor in two places. On `narrow` it carries 0 to 8% less, and its attachments' p99 is 35 to 39 s, where
Tor's is 31 s, 41 s and unanswered. On seed 7302, whose distances are the longest, its p50 is 12 to 13% longer at `peak` and on `stall`.

At loads 0.8 and 0.9 (three seeds, 25 s) the median attachment takes 1.6 to 2.0 s against Tor's 1.7 to 2.1, and goodput is 0.99 to 1.02 of Tor's.

#### Method

```sh
sudo bench/compare.sh out/narrow "7301 7302 7303" narrow
sudo bench/compare.sh out/peak "7301 7302 7303" -duration 12s peak    # also chat
sudo bench/compare.sh out/stall "7301 7302" -duration 24s stall
sudo bench/measure.sh lanternpost -seed 7301 peak                     # one run; its last line is a summary
```

- The table is of commit 9e30106 and Debian's Tor 0.4.9.8. The machine is an idle 32-core AMD EPYC guest, and the two systems
  ran alternately, once on each seed.
- `narrow` ran for its full 60 s. `peak` and `chat` ran for only 12 s, with `-warmup 2s -drain 4s`, and `stall` for 24 s, with
  `-warmup 2s -drain 15s`. The scripts keep the defaults of those two flags; [`referee run`](../bench/referee/README.md#commands) takes them.
- In a short run, goodput leaves out a larger share of messages that are still on their way, so it favours the system with shorter waits.
  A short `stall` puts a larger share of the messages behind a failure than a full one, which raises Tor's p99.
- A seed fixes the relays' regions, so compare only runs of the same seeds. Users draw new paths in every run, which alone
  moves p50 by up to 30 ms and p99 by up to 80.
- [TOR.md](../bench/referee/TOR.md) has Tor's settings, and its figures without `-nodelay`.

### Bottlenecks

The first row is from real daemons and the kernel's TCP. The rest are from the replay, in virtual time.

| case | result |
| --- | --- |
| Three times the load that an exit's or an entry's line carries, in 8 cases (`bench/networks/bottleneck.sh`) | Goodput is 0.91 to 1.24 of that at full load. In two cases it fails: where chat overloads a shaper on the exit's own machine, the kernel gives up 2 of 150 TCP connections (0 to 5 in other runs). |
| The same at seven places, in 63 cases (`go test ./lab/replay -run ThreeTimes -every-bottleneck -v`) | Goodput is at least 0.86 of that at full load, except for chat through an exit's 100 ms queue: 0.77. Resends are at most 9.3%, and no circuit breaks. |
| A line that flaps between 20 and 4 Mbit/s every 3 s | 7.7 to 8.0 Mbit/s of about 10, and 6.3 to 7.6 with a 3 s buffer. |
| 24 relays into one policer | 6 to 7% of their packets are lost on average, and 14% at most. |
| A threefold overload of chat that starts on fresh links into an entry's 3 s buffer | A third of the best goodput, for 12 s. |
| 40 downloads that start behind one carrier's 3 s buffer | Others' chat waits 4 to 8 s at p99. |
| A 5 Mbit/s line shared with TCP, in 75 cases of place, buffer and numbers | Our circuits get at least 0.41 of a fair share. TCP gets at least 0.35 in 72 cases, and 0.14 to 0.20 in three, all at an entry's uplink. |
| One transfer at 1 to 5% random loss | 12 to 17 of the 17.5 Mbit/s that a clean path gives. At 10% its rate falls to a tenth for seconds at a time. |

### Balance and delay

`go run ./bench/replay -seed N [-load 0.8] [-relays 240] peak`, or `chat`. With 60 relays, seeds 201 to 206 and 401 to 406, for 10 to 20 s;
with 240, five or six seeds. A cold stream's first message is left out.

| figure | `peak` | `peak`, load 0.8 | `chat` |
| --- | --- | --- | --- |
| The least used capacity band, over the network's use | 0.85-0.98 | 0.87-0.97 | 0.82-0.95 |
| The same, with 240 relays | 0.88-0.95 | 0.89-0.95 | 0.91-0.99 |
| Warm p99, over the p99 of distance | 1.01-1.10 | 1.04-1.10 | 1.01-1.06, and once 1.20 |
| The same, with 240 relays | 1.01-1.08 | 1.04-1.08 | 1.13-1.26, and once 6.4 |

- Users who write several Mbit/s of small messages can fill a small exit, and then wait seconds. That is the tail of `chat` with 240 relays,
  and at load 0.55 it takes p99 to 2.4-4.9 s on five seeds of twelve. Light users' p99 stays under 0.7 s.
- Where a network carries mostly chat, a drill holds it back, with waits of up to 3 s. Otherwise drills add about 1% to p99.

### One relay or circuit

On AMD EPYC guests. The relay has two cores and 4,000 links over loopback, so it also pays for delivery to its neighbours. Its rows are one run each.

| what | command | result |
| --- | --- | --- |
| A middle | `go run ./bench/forward --relay-cpus 28,30 --length 4s` | 981 Mbit/s of 1 Gbit/s, on 1.5 cores |
| An exit, with bulk | the same, with `--exit --message 262144 --circuits 4000` | all of 1 Gbit/s, on 0.95 cores |
| An exit, with 600-byte messages on 10,000 circuits | the same, with `--exit --rate 250Mbit/s` | 200 Mbit/s, at which messages wait seconds; 35 µs of CPU a message |
| One upload over middles of 2, 5, 20 and 50 Mbit/s | `lanternpost testnet run bench/scenarios/split --epoch 1h` | 56 Mbit/s; the legs carry 2.8, 6.7, 26.0 and 64.5% |

Faults has the waits under loss, throttling and crashes, scale those of large networks,
and the inbox page its own rate.

## Faults and overload

These are the testnet's results under faults. Every node is a real process, in the presets' four regions.
Messages go through the message API, and a wait ends when the synced receipt and any reply are back.

```sh
go run ./bench/scenarios NAME scenario/ --seed 51
lanternpost testnet run scenario/ --seed 51 --json report.json
```

A range covers seeds 51, 52 and 53. The runs shared a 32-core AMD EPYC guest with other work, which kept it 50 to 99% busy, so an idle machine
may do better. They predate a few small changes to how the transport takes outages and TCP. Paths and losses are not seeded, so a repeat differs a little.

### Exactly once, in order

In `storm`, 300 users send 9,600 short messages a second over 16 relays for three minutes. With
`--faults 160 --turnover 1m --drain 60s`, a relay, a client host, an inbox or an authority is struck about once a second.

| seed | sent | lost, repeated, reordered or invented | p99, ends intact | p99, ends struck |
| --- | --- | --- | --- | --- |
| 51 | 1,737,067 | 0 | 1.5 s | 8.3 s |
| 52 | 1,727,991 | 0 | 2.8 s | 12.1 s |
| 53, with `--inbox-disks` | 1,753,525 | 0, but 138,451 went with an inbox's only disk | 0.75 s | 11.7 s |

A small message stays unanswered only where its client or its inbox lost a disk. An inbox that loses its only disk
refuses the streams concerned, and acknowledges nothing across the gap. The inbox describes the store that survives this.

### A stalled middle

In `unstalled`, each user has one circuit with 100 kbit/s of chat and uploads. `stalled` pauses the fastest tier for good, so
every circuit loses its busiest leg. Each ran once, with `--users 2000` and `--warm-up 15s`.

| | goodput | small p99 | circuits closed | reorder memory for each circuit, at most |
| --- | --- | --- | --- | --- |
| `unstalled` | 193 Mbit/s | 0.62 s | 0 | 4.0 kB |
| `stalled` | 193 Mbit/s | 0.63 s | 0 | 2.9 kB |

### Overload

`overload` has exits of 40 Mbit/s, and 150 existing users who offer 16. For a minute, about 880 new users raise that to 80, and
keep trying until they are served (`--drain 150s`). In `surge-leaves` they vanish when the minute ends. `full` offers just
the exits' capacity, and gives the best goodput.

| figure | measured |
| --- | --- |
| Circuits broken | 0 |
| Goodput in the surge | 17 to 32 Mbit/s in steps of 5 s, against 28 to 31 over all of `full` |
| Existing users' small p99 | 0.72 to 0.87 s over the run, and 1.07 s in the worst step; 0.64 to 0.78 s before the surge |
| A new user's first message | 0.6 to 0.8 s at the median, and 14 s at most |
| After the new users vanish | Goodput falls to a third for 20 s. Existing users' p99 stays under 0.82 s. |

### Bad lines and dead hosts

Most have 150 users, who each chat once a second, and 20 Mbit/s of attachments, for 40 s. Distance takes about 0.6 s at p99.

| scenario | what happens | small messages |
| --- | --- | --- |
| `plain` | Nothing. | p99 0.55 to 0.62 s |
| `lossy` | Every client loses 2% of its packets, each way. | p99 0.65 to 0.70 s |
| `gap` | Every client is cut off for 1 s, three times. | longest wait 2.2 to 2.5 s; no circuit closes |
| `own-upload` | 12 users fill their own lines of 1 to 10 Mbit/s. | p99 0.78 to 0.89 s |
| `entry-falls` | The only entry drops from 50 to 12.5 Mbit/s. | p99 0.82 to 0.94 s |
| `exit-falls` | The only exit does. | p99 0.92 to 1.2 s |
| `hiccup` | Entries with 300 links pause, or lose three quarters of their rate, for 1 s. | p99 1.3 to 1.7 s at first, and normal within 5 s. In two more runs that were starved of CPU, it reached 4 and 7 s later on. |
| `exit-dies` | One of four exits is killed. | longest wait 1.7 to 2.1 s |
| `inbox-restarts` | An inbox is down for 5 s. | longest wait 6.4 to 6.9 s |
| `idle-exit-dies` | 100 idle users get a reply 5 s after an exit is killed. | the reply's longest wait 0.27 s |
| `idle-entry-dies` | The same, with an entry. | the reply's longest wait 13.1 s |

Failover says what is replaced, and performance has the results behind narrow lines.

### Limits

- When hundreds of users vanish in mid-transfer, what they had already sent takes most of the exits' lines for 20 s.
- After a network loses most of its exits' capacity, chat takes 18 s or more to recover.
- On machines that lack CPU, an outage or an overload costs far more than here: see scale.
- A killed process keeps what it had written, so these runs do not test a power cut. The black-box check can.

## Scale

The target is 6,000 relays, 400,000 circuits and 40 Gbit/s. **The size is reached, and the load is not.** 6,000 relay processes and 400,000 users
carry 10.4 Gbit/s on 512 machines, with a p99 of 0.64 s where distance alone takes 0.61. An outage then slowed a third of the other users' chat,
and the network had not recovered when the next phase began. Past the limit of the machines' CPUs, chat waits many seconds.

All machines here are AMD EPYC guests with four cores and 16 GiB, on shared hosts. The MTU is 1500. Packets between them pass through a tunnel
that uses their own cores. Their speeds differ by up to a factor of two, and from hour to hour: one build carried 4.9 Gbit/s on
69 of them, and two hours later 2.9 on 70 others. The figures below are from the slower kind, and each is from one run.
The runs predate a few small changes to how the transport takes outages and TCP.

### The full size

```sh
lanternpost testnet plan peak --out plan/ --machines 505x4,7x4 --authorities 7 --relays 6000 --median 20Mbit/s \
    --users 400000 --clients 505 --inboxes 505 --probe-rate 1000Mbit/s --probe-interval 24h --epoch 1m --turnover 10m --seed 19 \
    --warm-up 42s --load 0.12 --duration 176s --steady 32s --join 25 --outage 20s --surge 0.14 --drain 12s
```

Each machine runs `testnet part`, and `testnet merge` reports. Relays are capped from 1 Mbit/s to 1 Gbit/s, and their weights come
from real drills. Founding took 100 s, and this run restarted from that saved founding. Each user has its own keys,
link and entry, and 570,000 to 670,000 circuits are open.

![Goodput, waits, link use, CPU and reorder memory over the run](second-release-scale.svg)

| seconds | phase | offered; carried, Gbit/s | small messages | circuits broken with their ends intact | reorder memory |
| --- | --- | --- | --- | --- | --- |
| 0 to 68 | Steady. | 10.4; 10.2 | p50 0.27 s, p99 0.64 s | 0 | 0.27 GB |
| 68 to 103 | 25 gigabit relays join. | 10.5; 10.5 | p99 0.64 s | 0 | 0.25 GB |
| 103 to 124 | A quarter of the middle-only relays pause, a tenth of the machines are cut off, and an authority dies. | 10.5; 4.0 | With intact ends, 34% wait over 1 s, and p99 is 60 s. | 641 | 1.3 GB |
| 124 to 134 | They return. | 10.6; 4.9 | 44% wait over 1 s. | 788 | 1.4 GB |
| 134 to 140 | | 10.4; 15.4 | 24% wait over 1 s. | 199 | 1.3 GB |
| 140 to 176 | A surge. | 22.7; 9.8 | 32% wait over 1 s, and 5.6% were unanswered after the drain. | 8,565 | 2.9 GB |

"Ends" are a circuit's client, entry, exit and inbox. The joiners brought a drill from each of the six remaining authorities, and all fell between seconds 108 and 135.
A drill fills every link, so this run does not separate the outage's cost from theirs. Of the attachment bytes that were due before the outage,
over 99.9% were answered.

| figure | measured |
| --- | --- |
| Acknowledged messages; lost or out of order | 16.2 million; 0 |
| Repeated or invented | The checker flags 6. They are [messages of the previous run](scale.md#six-flagged-messages), which was stopped a few seconds too late. |
| Epochs with two documents | 0 of 6 |
| Link use over the network's, at 1-5, 5-20, 20-100 and 100+ Mbit/s | 2.9, 3.0, 1.9 and 0.46; the last within 0.02 in every epoch |
| The median relay's measured capacity, over its cap | 0.39. The machines could fill only 133 of the links' 347 Gbit/s at once, so fast relays have too little weight. |
| Relays' packets that were resends: before the outage, after it | 0.2%, 2.3% |
| Peak memory of a relay, an authority and an inbox: median / most | 78 / 283, 395 / 627 and 382 / 400 MB |
| The median machine's CPU: steady, in the surge | 48%, 76% |
| Cores for each Gbit/s over the whole run: relays, clients, inboxes; with the tunnel and the kernel | 28, 9, 13; 125 |
| Packets dropped by the machines' systems: before the outage, from then on | 6,000; 12.8 million, of which 7.4 million at sockets and the rest in the tunnel |

A consensus holds prekeys for 64 inboxes, so most first messages here took the longer handshake. Their steady p99 is 1.85 s.

#### What limits the load

The CPUs do. Bare forwarding on the same machines delivers 41 Gbit/s with no loss, at 54% busy, and loses 9% of 82.
Those figures are scaled from the counts of 168 machines.

A first run on this founding began with 340,000 small messages a second, while 65 machines were still opening streams. After 15 s, 1.4 million
were overdue. It then offered 17.4 Gbit/s and carried 14 to 16 between seconds 45 and 90, with the median machine 73% busy and p99 in tens of seconds.
It was stopped, so only its live log exists. The highest load with prompt chat therefore lies above 10.4 Gbit/s, and probably under 17.
The highest rate of small messages shown at this size is the steady phase's 74,000 a second.

### An eighth of the size

The same plan with `--machines 63x4,7x4 --relays 750 --users 50000 --clients 63 --inboxes 63 --join 3 --warm-up 35s --chat-first 10s --chat-load 0.06
--load 0.26 --surge 0.15 --steady 10s --duration 170s`, and each machine's share of the hosts set by its measured speed. Nothing was lost, repeated or reordered.

| phase | offered; carried, Gbit/s | small messages' p99 |
| --- | --- | --- |
| Small messages alone, 74,000 a second | 0.66; 0.64 | 0.85 s |
| Steady | 2.85; 2.7 | 0.70 s, against 0.59 for distance |
| Joins | 2.9; 2.85 | 0.81 s |
| The outage | 2.85; 2.2 | 1.56 s with intact ends |
| 10 to 20 s after it | 2.9; 3.5 | 4.3 s; 4% wait over 1 s |
| The surge | 4.5; 3.0 | 6.4 s; 11% wait over 1 s |

Ten circuits broke with their ends intact. Reorder memory was 0.1 GB in the outage, and the bands' use 1.5, 1.7, 1.3 and 0.81 of the network's.
Most slow messages pass a few exits on the busiest machines.

### Behind narrow uplinks

```sh
lanternpost testnet plan peak --out plan/ --machines 64x4,4x4 --relays 750 --users 50000 --clients 64 --inboxes 32 \
    --probe-rate 1000Mbit/s --epoch 1m --turnover 10m --seed 9 --warm-up 35s --load 0.8 --drain 15s
```

Each machine's uplink is limited to 250 Mbit/s from outside, which no relay is told. The second run has `--load 0.5 --outage 20s --duration 80s --drain 10s`.

| | load 0.8 | load 0.5, with the outage |
| --- | --- | --- |
| Offered; goodput, Gbit/s | 4.1; 1.65, falling to 1.25 | 2.6; 2.2 before it |
| The median machine's CPU | 75%, rising to 88% | 72% |
| Small p99 | 1.1 s, rising to 9 s, when 80% wait over 1 s | 1.0 s before it; 2.6 s in it, with intact ends |
| 10 to 20 s after the outage | | p99 1.4 s |
| Small messages unanswered after the drain | 1,160 of 1.8 million | 69 of 1.5 million |
| Circuits broken with their ends intact | 3 | 1 |
| Relays' packets that were resends | 1.3% | 1.0% |

At load 0.8 these machines lack CPU as well as uplink, and the network degrades steadily. On faster ones an earlier build
[held 2.4 Gbit/s with a p99 of 1.2 s](scale.md#the-narrow-uplinks-twice).

### Projected

None of this is measured. If the full size carried what an eighth does on each machine, it would carry 23 Gbit/s on these machines and 39 on the faster kind.
It carries less, partly because its links are sparser: a small network at that density sends 19% more datagrams for each byte.
Real relays do not share four cores with a dozen others, 800 users and a tunnel, so their drills should measure them better.

Exits are the scarce part. Their links carry 1.1 to 1.2 bytes for each byte of payload, so to stay at 80%,
40 Gbit/s needs 55 to 60 Gbit/s of exits. The journal has the earlier runs.

## The black-box check

No rule was broken in these runs. The first two are of 7f816a2, on a busy 32-core AMD EPYC guest, with `--for 240s --harsh --clocks --meddle --users 10`.
The others are of 0ca820a and 3b865ad, on ten machines of two cores, with `--for 200s --drain 60s --gap 2s --users 10`.
There a machine lost power ten times, at least six of them under an inbox, and two were partitioned off once.

| | Embedded store | PostgreSQL 15 | Ten machines, embedded | Ten machines, PostgreSQL |
| --- | --- | --- | --- | --- |
| Seed and flags | 3082 | 3083, `--trunk 20 --memory "64 MiB"` | 2837 | 1840 |
| Kills, stops, pauses and cuts | 59 | 65 | 70 | 67 |
| Old and empty disks | 34 | 33, and the lost primary | 27 | 32 |
| Hosts' power cuts | 26 | 23 | 20 | 29 |
| Full disks, starts on them, steps of a clock | 17, 15, 31 | 19, 12, 32 | | |
| Slow processors, narrow lines, hostile relays | 22, 21, 15 | 10, 24, 22 | | |
| First flights meddled with | 5,534 | 4,148 | | |
| Exits' use of their caps, outages included | 56% | 52% | | |
| Messages with a receipt, read once and in order | 96,230 | 91,071 | 82,447 | 82,175 |
| Attachments, replies | 382, 19,649 | 247, 18,476 | 507, 16,741 | 459, 17,158 |
| Messages that went with the second inbox's disk | 61 | 0 | 3 | 0 |
| Connections whole, reset, declined | 1,264, 160, 58 | 1,303, 143, 63 | 1,039, 154, 63 | 1,193, 91, 81 |
| Those whose ends had no fault, of which none broke | 622 | 645 | 487 | 751 |
| Epochs, each with one document within the growth limit | 59 | 57 | 60 | 61 |

### In an overload

With `--seed 3084 --for 40s --gap 1h --users 100 --bulk 20 --trunk 20 --memory "64 MiB" --drain 200s`, 600 streams send 212,322 messages.
All were read, and the last receipt came 84 s after the last send. None of the 2,188 connections whose ends had no fault broke, and 66 were declined.

With all 14 relays on one core at nice 15, beside a busy loop for 40 s, all 292,290 messages were read. None of 1,372 connections broke, and 640 were declined.
That does not hold at every depth of starvation. In one of six such runs, on an earlier commit, relays answered so little that three were delisted, and 17 of 811
connections were reset. The likely cause of 13 is mended: a closed stream gave up its last bytes early. The other four failed later, as relays did not answer, and that can recur.


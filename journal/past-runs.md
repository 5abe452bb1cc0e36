# Past runs

These runs begin with those that led up to the first release, commit 8b727a2, and each names the commit that it measured. The current figures are in
[results](../docs/results.md).

## Beside Tor

Lanternpost beside Tor 0.4.9.11 on the [referee](../bench/referee/README.md): 60 relays of 1 to 326
Mbit/s in four regions, 1,500 users, 60 s, default settings, through SOCKS5. Tor has `-nodelay`, its
stronger form, unless it is marked stock. Waits are in milliseconds.

![Small-message p99 by load](p99-by-load.svg)

### Against the targets

Ratios are Lanternpost (commit `b01239b`) over Tor on the same seed, for seeds 301, 302 and 303.
At load 0.8 they leave out seed 302, whose Tor run was invalid.

| scenario | figure | target | measured | met |
| --- | --- | --- | --- | --- |
| `peak` | small p50 | 0.8 | 0.91, 0.90, 0.87 | **no** |
| `peak` | small p99 | 0.8 | 0.78, 0.81, 0.74 | two of three |
| `peak` | small p99 over distance alone | 1.10 | 1.05, 1.03, 1.04 | yes |
| `peak` | small p99.9 | 0.65 | 0.54, 0.59, 0.651 | two of three |
| `peak` | attachment p50 | 0.8 | 0.76, 0.79, 0.69 | yes |
| `peak` | attachment p99 | 0.5 | 0.64, 1.16, 0.15 | **one of three** |
| `peak` | wire bytes per payload byte | 1 | 0.96, 0.99, 0.96 | yes |
| `peak` | relay CPU per GB | 1 | 0.81, 0.81, 0.88 | yes |
| load 0.8 | small p99 | 0.6 | 0.53, 0.49 | yes |
| load 0.8 | goodput | 1 | 0.96, 0.99 | **no** |
| load 0.9 | small p99 | under 1 s | 694, 627, 706 ms | yes |
| load 0.9 | goodput | 1 | 1.01, 0.99, 1.02 | two of three |
| `stall` | small p99.9; broken streams | 0.1; none | 0.03, 0.07, 0.08; none | yes |
| sweep | highest load with p99 under 1 s and 99% of attachment bytes | 0.8 | 0.9, the highest tried | yes |

- **p50** is nearly all distance: that alone is 0.77 to 0.85 of Tor's p50. The median message waits about 21 ms
  longer than its distance at `peak`, and 49 ms longer at load 0.9.
- **Attachment p99** at `peak` is 4.3 to 7.3 s, while Tor's ranges from 6.3 to 30 s with the seed.
- **In overload** p99 is 2.5 to 3.8 times better than Tor's, not six. Tor's was 1.7 to 2.7 s at load 0.9.
  The median attachment is slower than Tor's in four of the five valid pairs at loads 0.8 and 0.9, by 8 to 22%.
- **Goodput** counts only finished messages. The likely causes of the gap at load 0.8 are that slow exits are given less
  than their share, to shorten the attachments' tail, and that fair sharing leaves many attachments half done.

### Every run

*Distance* is the round trip over the shortest leg of each message's own path, as first drawn, so in `stall` it
includes middles that later fail. *Breaks* are connections that closed or that their sender gave up on.
A sender resends after one.

| scenario, seed | system | small p50 / p99 / p99.9 | distance p50 / p99 | cold p50 / p99 | attachment p50 / p99 | attachment bytes (%) | goodput (Mbit/s) | breaks | wire | CPU (s/GB) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak`, 301 | Tor | 354 / 832 / 1,313 | | 638 / 1,340 | 1,211 / 8,240 | 100 | 184.5 | 0 | 4.77 | 39 |
| | Lanternpost | 322 / 648 / 712 | 300 / 620 | 447 / 905 | 922 / 5,312 | 100 | 188.2 | 0 | 4.58 | 32 |
| `peak`, 302 | Tor | 350 / 765 / 1,197 | | 680 / 1,353 | 1,159 / 6,288 | 100 | 187.6 | 0 | 4.76 | 41 |
| | Lanternpost | 314 / 620 / 706 | 272 / 600 | 516 / 1,038 | 920 / 7,290 | 100 | 189.0 | 0 | 4.71 | 33 |
| `peak`, 303 | Tor | 308 / 859 / 1,263 | | 610 / 1,440 | 1,135 / 29,754 | 99.9 | 184.1 | 0 | 4.78 | 38 |
| | Lanternpost | 267 / 634 / 822 | 236 / 610 | 432 / 1,021 | 783 / 4,335 | 100 | 188.9 | 0 | 4.58 | 33 |
| load 0.8, 301 | Tor | 484 / 1,232 / 1,909 | | 851 / 1,960 | 1,905 / 35,254 | 100 | 275.8 | 2 | 4.78 | 41 |
| | Lanternpost | 355 / 654 / 731 | 314 / 610 | 458 / 960 | 2,320 / 31,517 | 100 | 264.6 | 0 | 4.58 | 32 |
| load 0.8, 302 | Tor (invalid: emulator 7 ms late) | 475 / 1,631 / 19,157 | | 928 / 1,531 | 1,847 / never | 98.2 | 274.7 | 4 | 4.79 | 42 |
| | Lanternpost | 300 / 602 / 732 | 260 / 530 | 501 / 974 | 1,757 / 39,130 | 100 | 278.5 | 0 | 4.57 | 31 |
| load 0.8, 303 | Tor | 442 / 1,359 / 2,272 | | 796 / 2,796 | 1,775 / 39,144 | 99.5 | 277.5 | 3 | 4.80 | 38 |
| | Lanternpost | 289 / 660 / 851 | 242 / 596 | 434 / 1,077 | 1,995 / 27,544 | 100 | 273.7 | 0 | 4.58 | 29 |
| load 0.9, 301 | Tor | 633 / 1,713 / 5,401 | | 1,163 / 2,318 | 3,206 / 58,833 | 99.1 | 281.7 | 24 | 4.84 | 39 |
| | Lanternpost | 351 / 694 / 788 | 310 / 610 | 516 / 981 | 3,078 / 48,108 | 100 | 285.5 | 0 | 4.58 | 31 |
| load 0.9, 302 | Tor | 614 / 2,383 / 12,336 | | 1,176 / 2,560 | 3,258 / 49,065 | 99.2 | 282.4 | 54 | 4.88 | 41 |
| | Lanternpost | 323 / 627 / 798 | 268 / 584 | 534 / 1,027 | 3,532 / 37,299 | 100 | 280.7 | 0 | 4.58 | 29 |
| load 0.9, 303 | Tor | 614 / 2,665 / 10,034 | | 1,088 / 2,014 | 3,223 / 42,658 | 99.6 | 270.9 | 85 | 4.98 | 37 |
| | Lanternpost | 282 / 706 / 869 | 232 / 610 | 472 / 1,058 | 3,737 / 33,303 | 100 | 277.6 | 0 | 4.59 | 29 |
| `stall`, 301 | Tor | 352 / 4,445 / 21,779 | | 690 / 30,392 | 1,248 / 15,030 | 99.7 | 183.0 | 162 | 4.84 | 37 |
| | Lanternpost | 323 / 642 / 720 | 300 / 610 | 443 / 971 | 943 / 4,424 | 100 | 187.1 | 0 | 4.58 | 31 |
| `stall`, 302 | Tor | 351 / 1,547 / 10,630 | | 672 / 1,394 | 1,156 / 12,528 | 100 | 185.5 | 136 | 4.82 | 38 |
| | Lanternpost | 310 / 590 / 763 | 272 / 522 | 483 / 925 | 934 / 3,246 | 100 | 189.6 | 0 | 4.71 | 32 |
| `stall`, 303 | Tor | 306 / 1,263 / 10,439 | | 648 / 1,385 | 1,144 / 46,394 | 98.9 | 183.1 | 116 | 4.84 | 42 |
| | Lanternpost | 253 / 677 / 798 | 232 / 620 | 411 / 1,071 | 819 / 4,748 | 100 | 189.3 | 0 | 4.59 | 33 |

Stock Tor and the baseline were measured on another seed, beside an earlier commit:

| scenario, seed | system | small p50 / p99 / p99.9 | distance p50 / p99 | cold p50 / p99 | attachment p50 / p99 | attachment bytes (%) | goodput (Mbit/s) | breaks | wire | CPU (s/GB) |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak`, 101 | Tor | 301 / 925 / 1,394 | | 658 / 1,646 | 1,163 / 15,295 | 100 | 184 | 0 | 4.77 | 37 |
| | Lanternpost, `e8441b7` | 246 / 640 / 794 | 208 / 610 | 454 / 1,112 | 827 / 4,061 | 100 | 187 | 0 | 4.58 | 30 |
| | Tor, stock | 429 / 1,203 / 1,691 | | 832 / 1,823 | 1,277 / 9,951 | 100 | 185 | 0 | 4.72 | 35 |
| | [baseline](baseline.md) | 266 / 682 / 829 | | 454 / 1,146 | 806 / 7,119 | 100 | 189 | 0 | 4.61 | 46 |

### What load shedding costs

Commit `417f80e` has no CPU governor, and `f89bbb7` has. They ran alternately on `peak` for 30 s, with CPU to spare.
No stream broke, and every attachment arrived.

| load, seed | commit | small p50 / p99 / p99.9 | cold p50 / p99 | attachment p50 / p99 | goodput (Mbit/s) | wire | CPU (s/GB) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5, 201 | `417f80e` | 271 / 682 / 798 | 402 / 967 | 936 / 9,190 | 186.8 | 4.83 | 40 |
| | `f89bbb7` | 263 / 651 / 737 | 375 / 947 | 820 / 5,244 | 185.0 | 4.59 | 40 |
| 0.5, 202 | `417f80e` | 417 / 791 / 955 | 663 / 1,142 | 1,231 / 8,933 | 179.1 | 4.83 | 40 |
| | `f89bbb7` | 445 / 777 / 860 | 666 / 1,105 | 1,174 / 4,062 | 183.0 | 4.57 | 39 |
| 0.5, 203 | `417f80e` | 230 / 492 / 559 | 397 / 810 | 729 / 2,986 | 183.5 | 4.58 | 38 |
| | `f89bbb7` | 227 / 498 / 627 | 392 / 829 | 692 / 2,920 | 187.3 | 4.57 | 30 |
| 0.9, 201 | `417f80e` (invalid: emulator 6 ms late) | 300 / 670 / 742 | 438 / 891 | 2,884 / 17,928 | 253.9 | 4.61 | 41 |
| | `f89bbb7` | 300 / 694 / 806 | 444 / 1,020 | 2,337 / 22,219 | 261.0 | 4.58 | 38 |
| 0.9, 202 | `417f80e` | 403 / 728 / 860 | 677 / 1,088 | 3,081 / 26,667 | 251.6 | 4.59 | 37 |
| | `f89bbb7` | 445 / 707 / 847 | 708 / 1,104 | 3,219 / 18,226 | 256.2 | 4.58 | 37 |
| 0.9, 203 | `417f80e` | 250 / 515 / 574 | 392 / 819 | 2,369 / 24,574 | 264.4 | 4.60 | 38 |
| | `f89bbb7` | 248 / 550 / 620 | 405 / 796 | 2,210 / 28,622 | 266.9 | 4.59 | 29 |

The lower CPU on seed 203 came as the host grew quiet, and is no gain of the code.

### Other networks and crowds

Lanternpost alone (commit `76d6bd4`), on `peak` with seed 104 for 25 s, after one change to the scenario's files. No stream broke,
and every attachment arrived.

| change | small p50 / p99 / p99.9 | distance p50 / p99 | attachment p50 / p99 |
| --- | --- | --- | --- |
| Scarce entries: the `entry` and `exit` columns swapped | 324 / 645 / 744 | 300 / 600 | 876 / 3,242 |
| Even relays: capacity c becomes 22 × (c / 9)^⅓, so 11 to 73 Mbit/s | 301 / 682 / 860 | 268 / 610 | 1,072 / 7,167 |
| Half the users join cold within 2 s, which lowers the mean load | 329 / 704 / 896 | 314 / 608 | 949 / 3,666 |
| Ten users have 30% of the attachments | 325 / 658 / 821 | 300 / 600 | 1,043 / 4,846 |

### One relay

```sh
go run ./bench/forward --relay-cpus 0-1 --length 6s
```

A middle on 2 cores forwarded 1,002 and 1,001 Mbit/s of 1 Gbit/s offered over 4,000 links, in two runs of `b01239b`.
It lost no cell, used 1.4 cores, and allocated once in 270 cells. Delay through it was 5.7 and 5.2 ms at p99.

### Method

```sh
sudo bench/compare.sh out/peak "301 302 303" peak
sudo bench/compare.sh out/0.8 "301 302 303" -load 0.8 peak
sudo bench/compare.sh out/0.9 "301 302 303" -load 0.9 peak
sudo bench/compare.sh out/stall "301 302 303" stall
```

- Each run had a 32-core AMD EPYC virtual machine to itself. `peak` keeps a quarter of it busy.
- The two systems ran alternately, once on each seed. No tuning used seeds 301 to 303.
- Lanternpost is commit `b01239b` unless marked, built to also write each client's paths to a file, for the distance column.
  Later changes to the data plane, such as `0e45df1` (bulk goes in bursts only to a peer that is short of CPU), are not measured here.
- Users draw new paths in every run, which alone moves p50 by up to 30 ms and p99 by up to 80.
- A seed fixes the relays' places, so compare rows of one seed only.

### Through the message API

`lanternpost testnet run peak`, with receipts synced to disk, on the same kind of machine:

| figure | baseline (`3192bc9`, 18 cores of a busy machine) | commit `b01239b`, 32 cores | target |
| --- | --- | --- | --- |
| small p50 / p99 / p99.9 | 314 / 797 / 1,020 | 242 / 649 / 829 | |
| distance p50 / p99 | 208 / 620 | 208 / 620 | |
| a cold user's first message, p50 / p99 | 787 / 1,840 | 592 / 1,560 | 1,000 / 2,500 |
| attachment p50 / p99 | 798 / 4,970 | 645 / 3,270 | |

Through middles of 2, 5, 20 and 50 Mbit/s (`lanternpost testnet run bench/scenarios/split --epoch 1h`) one upload
gets 55 Mbit/s, and the legs carry 2.7, 6.7, 25.9 and 64.7% of it.
On loopback a warm message waits 2.3 ms (p50) and 6.9 ms (p99) longer than an echo through SOCKS5 (measured before `b01239b`).

[Faults](second-release.md) has the waits under loss, throttling and crashes, [scale](second-release.md) those of 6,000 relays,
and [results](../docs/results.md) the inbox's own rate.

## Faults and overload

The machine is a Linux guest with 32 AMD EPYC cores. Each run had the number of cores given below, and kept
them under 60% busy. Paths and losses are not seeded, so a repeat differs a little. Figures are of commit b01239b,
unless they name another.

### Exactly once, in order

`storm` has 300 users who send 9,600 short messages a second, in bursts, over 16 relays for three minutes. It ran on
8 cores with `--faults 160 --turnover 1m --drain 60s`, which strikes a relay, a client host, an inbox or an authority
about once a second. Seed 12 adds `--inbox-disks`. These runs are of commit c943a72.

**Met:** in 5.2 million messages and 480 faults, the checker found nothing lost, repeated, reordered or invented. Nor did it
in nine runs of earlier commits, with 15.6 million messages and 1,440 faults.

| seed | sent | acknowledged | refused | unknown | gone with an inbox's disk | p99, ends intact (s) | p99, ends struck (s) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 1,725,303 | 1,721,344 | 0 | 3,959 | 0 | 1.42 | 8.0 |
| 11 | 1,746,977 | 1,745,095 | 0 | 1,882 | 0 | 1.52 | 7.6 |
| 12 | 1,743,047 | 1,723,285 | 10,946 | 8,816 | 139,427 | 1.25 | 13.2 |

- A small message stays unanswered only where its client or its inbox lost a disk.
- An embedded inbox that loses its only disk loses what it held. It then refuses the streams concerned, and acknowledges
  nothing across the gap. [inbox.md](../docs/inbox.md) describes the store that survives this.
- After an inbox's outage of 5 s alone (`inbox-restarts`), the longest wait is 11.3 s.

### A stalled middle

In `unstalled`, each user has one circuit that carries 100 kbit/s of chat and uploads. `stalled` pauses the whole fastest
tier for good at 15 s, so every circuit loses the leg that carries 37% of its bulk. Replacements come from the other
tiers. Both were written with `--users 10000 --seed 3`, and [ran once](../docs/testnet.md#many-machines) on 24 machines of
8 cores, at most 43% busy, with `--warm-up 25s`, before commit 417f80e.

| figure | target | unstalled | stalled | result |
| --- | --- | --- | --- | --- |
| Reorder memory per circuit | under 2.5 KB | 1.3 KB | 2.3 KB | met |
| Goodput | within 10% | 998 Mbit/s | 995 Mbit/s | met |
| Circuits closed | none | none | none | met |
| Small p99 | under 1.5 s | 0.61 s | 0.61 s | met |

Reorder memory is the sum of the four exits' own peaks, so it is an upper bound. On one machine it was 2.0 KB at 4,000
circuits, and over the target with fewer: 2.7 KB at 1,800 and 3.5 KB at 800. The runs do not count leg replacements.

### A busy entry that stumbles

In `hiccup` (`--users 4000`, 16 cores, commit c943a72), each entry has 1,000 client links and uses about half of its
240 Mbit/s. One is paused for 1 s, and another has a quarter of its link for 1 s. The whole network's small p99 is
1.7, 1.5 and 0.9 s in the three spans of 2 s that follow, and then 0.6 s as before.

### Overload

`overload` has exits of 40 Mbit/s in all, and 150 existing users who offer 16. For a minute, about 880 new users raise that to
80 Mbit/s, and each keeps trying until served. In `surge-leaves` they vanish when the minute ends. `full` offers the
exits' capacity from existing users alone, and gives the best goodput. All ran on 4 cores, `overload` with `--drain 150s`.
Where there are two figures, they are of seeds 1 and 2; seed 2 had `--drain 20s`.

| figure | target | measured | result |
| --- | --- | --- | --- |
| New circuits | refused with a reason | 1,514 and 1,665 failed as overloaded | met |
| Existing circuits ended by a relay | none | none | met |
| Existing users' small p99 | under 1.5 s | 0.76 and 0.75 s; 0.87 s in the worst 5 s | met |
| Goodput from 5 s into the surge | over 90% of the best | 31.7 of 34.1 and of 34.6 Mbit/s: 93 and 92% | met, narrowly |
| Small p99 5 to 10 s after the new users leave | as before the surge | 0.66 s, against 0.62 s | met |
| The same if they keep trying | as before the surge | 0.75 and 0.72 s; a new user's first message waits up to 117 s | missed |

New users who keep trying hold the network full until all that they offered is carried. Existing users' attachments get
no precedence over those of admitted newcomers. Clients closed 37 and 38 circuits themselves, and resumed on new ones.

#### More chat than a link carries

`TestChatPastALinksCapacityKeepsItUseful` runs in simulated time. 150 users offer 7.2 Mbit/s of small messages each way for
30 s, through a position that has 10 Mbit/s and could carry about 4. These are eight runs of commit c943a72.

| the narrow position | carried each way (Mbit/s) | a light user's round trip: median; longest |
| --- | --- | --- |
| entry | 2.7 to 2.9 | 0.10 s; 4.7 s |
| middles | 3.0 to 3.3 | 0.18 s; 2.5 s |
| exit | 3.4 to 3.9 | 0.06 s; 1.6 s |

[Scale](#short-of-cpu) has overload of the CPU.

### Bad links and dead exits

Each ran for 40 s on 4 cores. All but `own-upload` have 150 users, who each chat once a second, and about 20 Mbit/s of
attachments.

| scenario | what happens | target | measured | result |
| --- | --- | --- | --- | --- |
| `plain` | Nothing. | | p99 0.56 s; distance alone gives 0.51 s | |
| `lossy` | Every client loses 2% of its packets, each way. | p99 under 1 s | 0.68 s | met |
| `gap` | Every client is cut off for 1 s, three times. | no circuit closes | none of 300; longest wait 2.0 s | met |
| `own-upload`† | 12 users fill their own links of 1 to 10 Mbit/s. | chat p99 under 1 s | 0.97 s | met, narrowly |
| `entry-falls`† | The only entry drops from 50 to 12.5 Mbit/s. | chat under 1.5 s within 5 s | in three seeds, none over 1.1 s that is sent 2 s or more after the fall | met |
| `exit-falls` | The only exit does. | the same | none over 1.2 s | met |
| `exit-dies` | One of four exits is killed. | delivering within 3 s | longest wait 3.7, 3.1 and 5.0 s in three seeds | missed |

† On 2 cores, with commit 0e45df1.

A stream that is idle when its exit dies finds out at its next send, and that message waits as long. Sessions do not
tell each other of a dead exit, since that would link them.

### Limits

- Chat near a network's capacity waits long under faults. With 16 relays, 5,000 small messages a second and 80 faults on
  8 cores, p50 was 1.0 s and p99 24 s. No promise was broken, and every relay measured at least 91% of its capacity.
  The command is `lanternpost testnet run peak --relays 16 --users 300 --clients 6 --load 0.3 --small-per-attachment 100000
  --duration 2m --faults 80 --turnover 1m`, on commit c943a72.
- An exit whose cache of out-of-order cells is full stalls bulk. With 40 uploads in simulated time and 8 to 16 MiB of memory, circuits stood
  for up to 12 s and goodput fell by 13 to 48%. With 32 MiB it did not happen. This is commit 3cfb2ab.
- A killed process keeps what it had written, so these runs do not test a power cut. The [black-box check](second-release.md) does.

## Scale

A [testnet](../docs/testnet.md#many-machines) of 6,000 relay processes, seven authorities, 80 inboxes and
400,000 users carries **6.05 Gbit/s** of payload for a minute on 250 four-core machines, with 464,000 circuits open
and a small-message p99 of 0.80 s. At 10 Gbit/s those machines ran out of CPU, and that commit collapsed. Relays now [shed load](#short-of-cpu), but the current
code has run only at [a fifth of the size](#a-fifth-of-the-size) and on [one machine](#on-one-machine), so **10 Gbit/s is not shown**.
No run has lost, repeated or reordered an acknowledged message.

### Method

```sh
lanternpost testnet plan peak --out plan/ --machines 243x4,7x4 --relays 6000 --authorities 7 \
    --users 400000 --clients 243 --inboxes 80 --probe-rate 700Mbit/s --epoch 1m --turnover 10m \
    --load 0.06 --duration 5m --warm-up 100s --outage 20s
```

Each machine runs `testnet part`, and `testnet merge` reports. The two heavier runs have `--load 0.15`
and `--load 0.25`, with `--duration 1m --warm-up 65s --drain 15s` and no outage.

- **Machines.** Virtual, with four cores and 16 GiB, on shared hosts whose speeds differ by up to a factor
  of two. The MTU is 1500. Packets between them pass through a tunnel that uses their own cores.
- **Relays.** Capped from 1 Mbit/s to 1 Gbit/s, 163 Gbit/s in all, in four regions. A machine has about 25.
- **Users.** Each has its own keys, link and entry, and one or two circuits. A tenth join in mid-run.
  97% of messages are small, and attachments are most of the bytes.
- **Authorities.** They have machines of their own, and founded the network once, by real probes. They ran on,
  at commit 36057b0, through all three runs, so the reports lack their seven records. The other processes restarted before each run.

Each figure is from one run of commit 3bec6c8, with seed 1, unless it says otherwise.

### Measured

| payload offered, Gbit/s | 2.46, with the outage | 6.16 | 10.25 |
| --- | --- | --- | --- |
| goodput, Gbit/s | 2.45 | 6.05 | 1.33 |
| circuits open at exits | 467,000 to 536,000 | 438,000 to 464,000 | 438,000 to 459,000 |
| small messages, p50 / p99 | 0.26 / 0.63 to 0.70 s before the outage | 0.29 / 0.80 s | 26 s / never |
| p99 of the distance alone | 0.61 s | 0.61 s | 0.61 s |
| a new user's first message, p50 / p99 | 0.78 / 26 s | 0.75 / 1.76 s | never |
| attachments, p50 / p99 | 0.62 / 27 s | 0.62 / 2.6 s | never |
| messages sent | 5,389,048 | 2,698,021 | 4,495,790 |
| still unanswered after the drain | 1 attachment | 0 | 2,149,393 |
| acknowledged but lost, repeated or reordered | 0 | 0 | 0 |
| reorder memory: sum of the relays' peaks | 768 MB | 548 MB | 1,131 MB |
| link use at 1-5, 5-20, 20-100, 100+ Mbit/s | 4, 6, 7, 7% | 6, 11, 14, 15% | 21, 23, 20, 15% |
| machines' CPU: least, median, most | 29, 46, 69% | 41, 63, 81% | 62, 94, 98% |

The first consensus took 8 min 48 s. The ninth had 99.5% of the relays within a tenth of their true capacity,
and the worst at 0.21 of it. A running authority takes a third of a core and up to 240 MB.
A machine's record is at most 160 kB.

#### The outage

From second 150 to 170, a quarter of the middle-only relays are paused and 25 machines are cut off.
At second 150 an authority's machine is destroyed.

| seconds | small messages, p50 / p99 | what happens |
| --- | --- | --- |
| 0 to 143 | 0.26 / 0.70 s at most | |
| 156 to 169 | 0.38 / 45 s | 31% wait over a second, about the share whose client, entry, exit or inbox is cut off. |
| 169 to 182 | 1.8 / 32 s | Those users return at once. Packets rise from 1.8 to 8.7 million a second, and CPUs to 91%. |
| 182 to 208 | 0.58 / 20 s, then 0.29 / 6.6 s | The backlog clears. |
| 208 to 300 | 0.27 / 0.78 s at most | |

- Users whose client, entry, exit and inbox are all intact have a p99 of **11 s** from second 149 to 175,
  against a target of 2 s. At [a fifth of the size](#a-fifth-of-the-size) it is 1.3 s.
- The network takes about 38 s to recover. The report counts a fault for only 5 s after its end, so its `no_fault` p99 is 5.9 s.
- Clients saw 154,000 circuits fail, each with a reason. No stream ended.
- The six remaining authorities published the same document for each of 15 epochs, each on time after the first.

| link use by epoch, % | 4 | 5 | 6 | 7 | 8 | 9 |
| --- | --- | --- | --- | --- | --- | --- |
| 1-5 Mbit/s | 2.6 | 2.6 | 3.2 | 7.6 | 2.5 | 2.6 |
| 5-20 | 4.3 | 4.5 | 4.6 | 8.9 | 4.6 | 4.7 |
| 20-100 | 5.8 | 6.0 | 5.7 | 9.4 | 6.0 | 6.0 |
| 100+ | 6.3 | 6.4 | 6.0 | 9.3 | 6.4 | 6.4 |

The outage falls in epoch 6, and the return in epoch 7.

#### What sets the limit

The machines' CPUs do, with links at a seventh of their capacity. These are cores in use on the 243
machines, of 972, from `/proc` over 10 s:

| payload, Gbit/s | 2.46 | 6.16 | each further Gbit/s |
| --- | --- | --- | --- |
| relays, with their emulated links | 113 | 177 | 17 |
| clients | 33 | 51 | 5 |
| inboxes and their services | 33 | 57 | 6.5 |
| the tunnel, the kernel and the hypervisor | 215 | 342 | 34 |
| all | 394 | 627 | 63 |
| packets, millions a second | 1.8 | 4.1 | 0.6 |

The collapse past that limit was Lanternpost's own. Late packets looked lost, so links resent them
and clients rebuilt their circuits, which took more CPU. At 10.25 Gbit/s offered, relays resent 93 million
packets in 75 s and goodput settled near 1.1 Gbit/s.

#### A fifth of the size

These runs have `--machines 48x4,4x4 --relays 1200 --authorities 4 --users 80000 --clients 48 --inboxes 16 --warm-up 45s --drain 12s`,
so each machine has its share of the full size, and 94,000 to 106,000 circuits are open. Each row is one run. *Before* is commit 417f80e,
which sheds no load.

| load | commit | goodput of offered, Mbit/s | small p50 / p99 | median CPU |
| --- | --- | --- | --- | --- |
| 0.06 for 100 s, with the outage | before | 494 of 499 | 0.27 / 1.32 s for users whose ends are intact | 30% |
| | b01239b | 494 of 499 | 0.27 / 1.32 s | 29% |
| 0.25 for 40 s, as in the 10 Gbit/s run | before | 2,017 of 2,075 | 0.28 / 0.78 s | 62% |
| | b01239b | 2,015 of 2,075 | 0.27 / 0.75 s | 59% |
| 0.55 for 30 s | before | 2,485 of 4,563 | 0.72 / 10.1 s | 83% |
| | c943a72 | 2,313 of 4,563 | 0.56 / 5.6 s | 82% |

- Neither commit collapses here, or has a storm when the cut machines return. These machines needed about two thirds of the CPU that
  the full run's did at the same load, so the rows do not show what the full size would now do.
- Users whose own client, entry, exit or inbox was cut off have a p99 of 36 s, against 28 s before.
- In b01239b's outage run, 20 machines were still opening their last streams at time zero.

#### Short of CPU

```sh
taskset -c 0-6 lanternpost testnet run peak --relays 200 --users 8000 --clients 8 --inboxes 3 --load 0.24 --seed 31 \
    --duration 24s --warm-up 16s --drain 10s --epoch 1m --probe-rate 700Mbit/s
```

Seven cores carry about load 0.15. Each cell has seeds 31, 32 and 33. Both commits ran at once, on different cores of a
machine that had other work. Each has its own link emulator, and the later one keeps its own lateness out of the link's queue.

| | load 0.16, 417f80e | load 0.16, 8736e36 | load 0.24, 417f80e | load 0.24, 8736e36 |
| --- | --- | --- | --- | --- |
| goodput, Mbit/s | 112, 172, 130 | 98, 120, 107 | 98, 53, 57 | 104, 97, 58 |
| small p50, s | 0.60, 0.38, 0.55 | 0.47, 0.38, 0.49 | 1.0, 1.9, 2.4 | 0.72, 0.71, 0.86 |
| small p99 on open streams, s | 13.0, 0.99, 1.95 | 1.62, 1.11, 1.28 | never | 12, 13, never |
| a new user's first message, p90, s | 16, 1.6, 7.7 | 14, 15, 15 | never | never, 23, never |
| small messages unanswered after the drain | 143, 0, 11 | 0, 21, 14 | 7,351, 14,367, 13,110 | 682, 333, 3,372 |

Shedding keeps chat going past the limit. At the limit it costs 12 to 30% of the goodput, and new users wait.

#### On one machine

```sh
lanternpost testnet run peak --relays 1000 --users 100000 --clients 24 --inboxes 12 --load 0.04 \
    --duration 40s --warm-up 130s --drain 15s --epoch 1m --probe-rate 1000Mbit/s
```

On 32 AMD EPYC cores, 64% busy, commit c943a72 holds 1,000 relays and 102,287 circuits, and carries 272 Mbit/s. No circuit is refused
or closed. Warm small messages have a p99 of 0.63 s, against 0.61 s for the distance. With new users' first messages it is 1.3 s.

#### Idle costs

| cost | measured | how |
| --- | --- | --- |
| private memory of an idle relay with a 6,000-relay consensus | median 14 MB, p99 18 MB, most 42 MB | All 6,000 a minute after founding, from `smaps_rollup`; commit 36057b0 |
| its CPU between epochs | median 0.07% of a core, p90 0.14% | The same, each relay's median over seven spans of 5 s, from `schedstat`. Authorities check on it every 30 s, and not every 10 min. |
| its CPU for a new consensus | about 70 ms | The same |
| all traffic on the quietest 1 Mbit/s relay | 0.75% of its link | The 6.16 Gbit/s run, with its users and an epoch a minute |
| relays' memory for each circuit, with its links | 65 kB at 4,300 circuits, 51 kB at 43,000 | 1,000 relays on one eight-core machine, growth in anonymous memory; commit 36057b0 |

#### Power loss

An inbox's machine lost power six times in 100 s, dropping its unsynced writes, and its part was started again
2 s after each. All 65,478 messages were acknowledged and stored once, in order, and all 19,825 replies
arrived. Small messages had a p99 of 4.4 s. This is commit c82be1e, on 21 two-core machines and four for authorities:

```sh
lanternpost testnet plan peak --out plan/ --machines 24 --relays 100 --users 2000 --clients 20 \
    --inboxes 1 --load 0.05 --small-per-attachment 100 --duration 100s --epoch 30s --probe-rate 600Mbit/s
```

The inbox has a 25th machine to itself, added in `plan.json`.

### Projected

These extend the line through the 2.46 and 6.16 Gbit/s runs. None is measured.

| | 10 Gbit/s | 40 Gbit/s |
| --- | --- | --- |
| cores in use, as a testnet on such machines | 870 | 2,800 |
| four-core machines, at 65% busy | 335 | 1,060 |
| cores in the relays alone | 240 | 760, or 0.13 a relay |
| cores in the inboxes and their services | 80 | 280 |
| use of the exits' links | 28% | about 110% |

- **Exits are the scarce part.** This mix has 41 Gbit/s of them, and their links carry 1.1 to 1.2 bytes for each byte
  of payload. To stay at 80%, 40 Gbit/s needs 55 to 60 Gbit/s of exits.
- **A gigabit exit needs about two cores.** It took 0.47 of one at 6% of its link and 0.56 at 13%, with its emulated link.
- **With hourly epochs,** a 1 Mbit/s relay spends about 0.3% of its link on seven probes of 1 s and a whole consensus of 0.55 MB,
  and new consensuses add 0.002% of a core.

## The black-box check

`TestEachPlantedFaultIsFoundAndNothingElse` shows that the rules can fail. So did two builds with planted bugs:

- On one machine, the check found a repeated message, an ignored reply key, a raised growth limit and a
  proxy's missing reset. A fifth bug needs a source with an old disk, which that run did not draw.
- On ten machines, one power cut exposed an inbox that wrote its log without syncing it: 4 messages
  *lost*, and 46 *false alarms*.

### Results

No rule was broken in any of these runs. All are of commit `8736e36`, unless marked.

One machine is six cores of a shared AMD EPYC guest. Ten machines are AMD EPYC guests of two cores each,
in three sites, with round trips of 40, 80 and 100 ms between them and 0.2, 0.2 and 1% loss each way.
Speeds on such machines vary between runs.

#### Under faults

Each run has `--for 300s`.

| | One machine | With PostgreSQL 15 | Ten machines |
| --- | --- | --- | --- |
| Flags | `--seed 106` | `--seed 108 --postgres …` | `--seed 110 --gap 1500ms --users 20 --bulk 5` |
| Kills, stops, pauses and cuts | 192 | 201 | 130 |
| Old and empty disks | 66 | 69, and the lost primary | 46 |
| Power cuts, partitions | | | 13, 4 |
| Exits' use of their caps, outages included | 62% | 57% | not counted |
| Messages with a receipt, read once and in order | 135,918 | 127,578 | 165,340 |
| Attachments, replies | 622, 32,370 | 569, 29,108 | 564, 51,685 |
| Messages and attachments that went with the second inbox's disk | 40 | 29 | 71 |
| Connections whole, reset, declined | 2,054, 176, 173 | 1,937, 208, 137 | 2,294, 337, 310 |
| Those whose ends had no fault, of which none broke | 974 | 956 | 1,165 |
| Epochs, each with one document within the growth limit | 72 | 70 | 79 |
| Lowest capacity of any relay, against its highest | under 1% | 1% | 45% |

A power cut took one to five machines, for 3 to 6 s, and dropped their unsynced writes. Every machine but
the first had at least two, and the last three cuts overlapped to take all nine. One partition was one-way,
and one parted the authorities two and two. A relay that is down for several probes is published at the
[lowest capacity](../docs/weights.md#limits), which explains the last row.

#### In an overload of small messages

With `--for 60s --gap 1h --users 150 --bulk 20`, 900 streams offer 5,900 messages a second for 73 s,
which is about twice what the network carries. One fault strikes at the start.

| | One machine, seed 107 | One machine, seed 109 | Ten machines, seed 102 |
| --- | --- | --- | --- |
| Messages sent, all of which were read | 434,151 | 433,311 | 434,753 |
| From the last send to the last receipt | 58 s | 89 s | 111 s |
| Connections, of which none broke | 2,080 | 2,213 | 1,831 |
| Declined as overloaded, as unreachable | 616, 7 | 439, 5 | 533, 11 |
| Lowest capacity of any relay, against its highest | 86% | 87% | 85% |

No entry lost its weight. The backlog takes nearly all of the default `--drain` of 90 s, so a slower run
can break *stuck* while it still makes progress. The ten machines had `--drain 150s`, and four cores for
the first three. That run is of commit `1638d12`, which differs in the shedding of bulk and in one rule for tiers.


## The third release on a slice

The previous release here is faa8cd6. The [slice](../docs/testnet.md#a-slice-of-the-full-size) is 204 relays, 13,600 users and 17 inboxes on 17 machines, with links as sparse as among 6,000 relays.
Packets between the machines pass through a virtual network that takes about half of their CPU. The load rises in eight stairs of 10 s. It is *carried*
if the warm p99 is under 1 s and 99% of attachment bytes arrive. Commit 4722eb6 and the previous release, with lanes added, ran alternately on the same machines and placement, with `--load 0.15 --surge 0.36`.

| Seeds 42, 43 and 44 | Previous release | Now |
| --- | --- | --- |
| Highest load carried, Mbit/s | 767, 598, 758 | 1,250, 1,331, 1,421 |
| Warm p99 where about 1,280 Mbit/s is offered, s | 8.0, never, 7.9 | 0.93, 0.99, 0.81 |
| Goodput on the last stair, where about 1,580 is offered | 397, 578, 524 | 1,163, 1,379, 1,357 |
| Warm p99 on that stair, s | never | 1.33, 1.64, 1.23 |
| Small messages never answered | 4,986, 16,954, 2,604 | 0 |
| Circuits ended while their ends were alive | 8, 31, 8 | 0 |

So the load carried is 1.63, 2.23 and 1.87 times as high. The second would be 1.75, had the previous release not missed 759 Mbit/s by a tenth of a percent of its attachments.
On seed 41, with stairs from 700 to 2,270 Mbit/s, we carried 1,177 and the previous release none. On faster machines, at bf47de4, one pair carried 2,107 and 1,206. No run lost, repeated or reordered a message.

| Single runs | Result |
| --- | --- |
| A steady 550 Mbit/s (`--load 0.18 --duration 40s --seed 24`, at 5b9b6bf) | The warm p99 is 653 ms, where distance alone takes 610. Each Gbit/s takes 26.3 cores and 581,000 packets a second. |
| A steady 1,410 Mbit/s for two minutes (`--load 0.46 --duration 120s --seed 24`, at 5b9b6bf) | **Not carried.** The warm p99 is 0.90 s, but only 92% of the bytes arrive, since the fastest exit is short of CPU. Each Gbit/s takes 16.8 cores. On the faster machines, a minute of seed 22 was carried with a p99 of 0.67 s. |
| A drill every 20 s (`--load 0.2 --duration 70s --epoch 20s --probe-interval 20s --seed 29`) | The warm p99 is 0.71 s. In each of five epochs the capacity bands have 0.87 to 1.38 of the network's use. |
| An outage of 20 s that spares the authority (`--load 0.2 --duration 70s --outage 20s --seed 25`, at 49a6a82) | Users whose ends are intact have a p99 of 0.66 s during it, and 0.64 s in the 10 s after. |
| [Two rehearsals](scale.md#rehearsals-with-the-third-transport) of the full-size run, on 21 machines for six minutes (at 48363fa) | At 1,510 Mbit/s, which is 36 Gbit/s at the full size, the warm p99 is 0.82 and 0.98 s. Offered 2,110, they carry 1,457 and 1,629 with a p99 of 1.8 and 2.5 s. No circuit ends, in the outage either. |
| Offered more than it carries, for a minute (the upper stairs of seed 41) | Goodput falls from 1,290 to about 1,000 Mbit/s, because [transfers that trickle cost more](busy-machines.md#a-lasting-overload). The warm p99 reaches 3.8 s, and no circuit ends. |

**Short stairs flatter, and the full size has not been run with this code.** Multiplying the slice by 29.4 gives 35 to 42 Gbit/s, which is an optimistic projection.
The previous release carried [10.4 Gbit/s at the full size](second-release.md#the-full-size), where its slice projects 24.

## The third release in a surge

A surge is **only partly cured**. Chat's p99 stays at 2 to 3 s while attachments catch up, and half of six runs left up to three attachments unanswered.
`sudden-surge` (`--epoch 1h --warm-up 15s`) offers 400 relays on 32 cores 3,370 Mbit/s for 20 s in place of 560, a fifth of it chat. The same machine carried 348, 404 and 454 of chat alone.

| | Previous release, on similar runs a day earlier | Commit 4722eb6, seeds 24701 to 24703 |
| --- | --- | --- |
| Goodput in the surge, Mbit/s | 20, 53, 75 | 174, 348, 325. The first seed's [repeats](surge.md#three-seeds-at-the-whole-size) had 138, 333 and 310. |
| Circuits broken | 6,986, 1,699, 2,403 | 0 |
| Small messages never answered | 1,313,476, 412,372, 380,525 | 0 |
| Their p99 35 s after it, s | never | 2.3, 2.1, 2.2 |

## The new rules for restores under faults

The [black-box check](../docs/testing.md#the-black-box-check) ran with `--for 60s` on eight cores of a busy machine, on commits from 1c952e8d to 6e89e1f6.

| Seed and flags | Messages with a receipt that were read | Losses told | Verdict |
| --- | --- | --- | --- |
| 63001, `--restores 8` | 39,175 | 263 | Held |
| 63009, `--restores 12 --gap 3s` | 42,263 | 461 | Held |
| 63002, `--restores 6 --postgres` | 42,009 | 216 | Held |
| 63003, `--restores 8 --postgres --spread` | 38,559 | 134 | Held |
| 63004, `--restores 6 --postgres --spread --together` | 40,787 | 174 | Held |
| 63005, `--harsh` | 43,605 | 102 | Held |
| 63007, `--harsh --restores 8` | 43,308 | 327 | Held |
| 63006 and 63008, an overload with no faults: `--gap 1h --users 150 --bulk 20 --drain 420s`, and then `300s` | 437,652 | 0 | **Failed.** Nothing was lost, but the proxy [reset](early-dials.md) 642 and 509 dials. dadca897 reset 1,709. |

On several machines it last ran at ce69074, where it held with power loss and a partition.

## The third release on `narrow` and `stall`

**`narrow` is still worse than the previous release,** by 11 and 18% on two seeds of three. These ran on 16 cores (`bench/measure.sh lanternpost -seed N narrow`), and all were valid.
Only the third seed's pairs ran one after the other. [The journal](gathering.md#overbooking-and-chat) has what is known of the cause.

| Small p99 in ms, seeds 9411 to 9413 | `narrow` | `stall` |
| --- | --- | --- |
| Previous release | 605, 743, 684 | 577, 659, 653 |
| Commit 97889e6 | 673, 873, 666 | 591, 708, 645 |

## Later runs in detail

These are the full methods, the smaller measurements and the comparisons between commits behind [the results](../docs/results.md). The *previous release* here is faa8cd6.

### In detail: the full size

This is a single run of cd1baa1a, with 6,000 relay processes, seven authorities, 426 lone inboxes and 400,000 simulated users, who held 700,000 to 830,000 circuits.
It took 226 machines with eight cores and seven with four. `bench/results/full-size.sh` at 81d37841 writes its plan, and `bench/results/lone-inboxes.json` is the report, less the rows for single hosts.

![The run's goodput, waits and costs](full-size.svg)

| | Steady, 190 s | Outage, 20 s | Next 10 s | Next 20 s | Five stairs of 15 s |
| --- | --- | --- | --- | --- | --- |
| Offered, Gbit/s | 41.3 | 41.4 | 41.4 | 41.4 | 47, 52, 57, 62, 68 |
| Goodput | **40.7** | 35.3 | 41.5 | 45.0 | 44, 47, 48, 48, 49 |
| Warm p99 of users with intact ends, s | **0.85** | 0.99 | 3.1 | 1.2 | 1.1, 1.3, 1.6, 1.3, 1.3 |
| In the worst 10 s | **0.93** | 1.04 | 3.1 | 1.7 | At most 1.74 |
| Attachments' bytes that arrived, % | 99.8 | 99.4 | 99.1 | 98.8 | 98.5 to 97.1 |
| Cells held out of order, GB | 0.7 | 0.8 | 1.0 | 1.1 | At most 2.4 |

- **The steady part** has four changes of epoch, a drill, and 293,000 small messages a second. Their median is 375 ms, and distance alone has a p99 of 610. Three steps of 5 s reached 1.00 to 1.04 s.
  A cold first message's p99 is 2.2 s. Attachments' median is 1.1 s, but their p99 is 74 s.
- **The outage** pauses a quarter of the middle-only relays, cuts off twelve machines and kills an authority. The aim of 1.5 s holds during it, and is **missed for 20 s after it**. The plot's p99 includes the users who were cut off.
- **No stair was carried,** where the aim is 60 Gbit/s. The median machine was at most 75% busy, but a few lost half their CPU time to their hosts, and had the slowest messages.
- **Nobody herds.** In every epoch, each capacity band has 0.89 to 1.26 of the network's use. The 25 gigabit relays that joined grew slowly, to 0.04 of it.
- **Nothing was lost, repeated or reordered** among 107 million messages, no circuit broke, and each epoch had one consensus. But **52,136 small messages were still unanswered** at the end, so the report's verdict is a failure. Nearly all were on one starved machine, whose client shed its consensus with its bulk. That has since been [mended](return-from-an-outage.md), and [checked with 24 relays](unexplained-runs.md#unanswered-at-the-full-size), but not run at this size.
- **Each Gbit/s took 13.6 cores:** 7.4 in relays, 3.2 in clients and 3.0 in inboxes, with their emulated lines. The switches took 3.4 more, and the machines' own network and hosts 11.

Lines and distances are emulated, and packets cross between machines in [bundles](../docs/testnet.md#bundles), which were 35 ms late at the p99. Exits' TCP had segments of 4.9 kB, and the authorities sent no service probes.
**A later run of 9a6721fa did much worse,** on machines with about a sixth less CPU. It carried 26 of 41 Gbit/s with a p99 of 2.4 s, and [its table](where-the-time-goes.md) says where the time went.
An earlier run, with a fault in the client and TCP unbundled, carried 40.3 Gbit/s with a p99 of 1.4 s. [The journal](full-size.md) has it, and the rehearsals.

### In detail: the whole system's CPU

The *cost run* is 48 relays and 3,200 users with links as sparse as at the full size, on 32 cores: `bench/cost.sh bin/lanternpost SEED`. The two commits ran alternately on seeds 9111 to 9113.

| | dadca897 | 80d6d58d |
| --- | --- | --- |
| Cores for each Gbit/s | 18.1, 16.4, 16.5 | 11.7, 12.5, 12.2 |
| The emulator's and the simulated users' part of those, in one smaller pair | 13% | 11% |
| Warm p99, ms, where distance takes about 500 | 553, 571, 534 | 550, 544, 545 |

That is 0.74 of the cores, or about 0.76 without the rig. How much more load the same machine carries [has not been shown](cost-run.md).

On four cores (`bench/carry`, two pairs of runs), an entry carries 143,000 to 159,000 messages a second and an exit 101,000 to 113,000, which is 2.0 to 2.4 times what dadca897 does.
Offered 1.6 to 2 times its best bulk, after 7 s a middle keeps at least 90% of it, an exit 87% and an entry 70%.

### In detail: when only a CPU is short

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

A machine of 32 cores carries 1.8 to 2.4 Gbit/s. Offered 5.1, it [keeps 1.5 to 1.9](full-machine.md), where the last release kept 0.3 to 0.6. Chat's p99 is then 6 s or more.

### In detail: beside Tor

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

### In detail: lines and failures

These come from the [replay](../docs/testing.md#the-replay), on commits from cae9afa to 792eb4d.

| Case | Method | Result |
| --- | --- | --- |
| Three times the load that a bottleneck carries, in 63 cases | `go test ./lab/replay -run ThreeTimes -every-bottleneck -timeout 1h -v` | With each case played alone at 48363fa, the worst carries 0.87 of its best goodput on seed 1. On seeds 2 and 3, [eight runs fail](chance-failures.md#still-open), and the worst carries 0.61. |
| A line shared with TCP, in 100 cases | The same, with `-run NeitherSide` | On seed 1, TCP gets at least 0.36 of a fair share, and our circuits 0.42. Other runs have given TCP 0.27. |
| `chat` at load 0.55 | `go run ./bench/replay -exact -load 0.55 -duration 15s -seed N chat` | At 62f20ab the p99 is 0.63 to 0.79 s on six seeds, and 1.2 and 3.0 s on two, where [an exit is full](full-of-chat.md). |
| An entry or an exit is cut off at peak load | `go test ./lab/replay -run FailoverAtPeak -failover-seed N -v`, seeds 3 to 14 and 21 to 24, at 03257d8 | Its senders' p99 is 1.75 to 2.05 s for an entry. For an exit it is 1.54 to 2.50 s, but 2.69 on seed 23. The previous release has 1.60 to 2.44 and 1.81 to 2.61. |
| An entry with one colluding exit in 20 | `go test ./lab/circuittest -v -run AccomplicesShare -steering-days 57 -search-rounds 200 -timeout 1h`, at 03257d8 | That exit gets 0.89 to 1.13 times its share of a day's messages. |

### In detail: weights

`lanternpost sim run examples/sim/SPEC.toml --seeds 831,832,833` runs the real rules in the [simulator](../docs/testing.md#the-simulator), with witnesses named for two thirds of the honest capacity.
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
In `noisy-shifts` (seed 6821), 2.7% of circuits cross a relay that is over 90% full, and 0.9% [at an end](balance.md).
In single runs of `go run ./bench/replay -messages -files-at-once -load 0.8 -seed 9711 peak`, with [each user's exits pinned](second-exit.md), attachments' p99 is 27 s, where dadca897 has 26. With `-two-exits` it is 17 s. If every relay offers to be an exit (`-all-offer`, seeds 6811 and 6812), it falls from 19 and 28 s to 6.1 and 5.4 s.
On real processes, a line with six identities counts at most 0.91 times (`bench/liars`), and one with 96 at most 0.77 (`bench/weights.sh hoard`).

### In detail: one service

On four cores, a lone inbox forwards 14,300 to 16,700 messages a second, where dadca897 forwarded 7,700 to 8,550. At 5,000 a second (`bench/inbox/forwarding.sh --rate 5000 --for 8s`),
each takes 213 to 259 µs of CPU in place of 315 to 349. A GB of large uploads takes 2.6 to 3.2 s (`bench/inbox/cost.sh files --mb 1200 --median 16000000 --uploads 4 --rate 2000`), where dadca897 took 6.9 to 9.7 on another day. In files of 1 MB it takes 4.0 to 4.6.

**A replicated inbox held 35,000 a second for 400,000 users for five minutes, through one machine's loss of power.** It had 28 shards on 28 machines with six cores, and used 59 cores. Users connected straight to it.
All 10.5 million messages arrived once and in order. Outside the 20 s of the failover, 0.24% of receipts took 250 ms or more, and none took over 3.3 s.
The same machines carried about 100,000 a second for 45 s, with a p99 of 1 to 2 s. These are single runs, and [the journal](replicas-on-machines.md) has their commands.
In one run on 42 to 51 more crowded machines, it carried 100,000 a second and 3 Gbit/s of files while it grew, but **6 to 43% of receipts took 250 ms or more**. After a zone's loss, [three shards fell behind](one-service.md).

Through three replicas, a GB that is uploaded, read and deleted takes 17 to 20 s of CPU, where 81d37841 took 29 to 31. A forwarded message takes [about 415 µs with 24 shards, and 340 with six](cheap-replicas.md).

A connection takes 18 kB of an inbox's memory at rest, and 24 to 36 kB in use.

### In detail: clients

A waking phone's first message has these waits among 6,000 relays that are otherwise idle, in virtual time. The phone has 10 Mbit/s and adds 20 ms each way, and the consensus has 28 prekeys.
The command is `go run ./bench/waits cold --seed N --slept HOURS`, with seeds 9101 to 9103, and `--phones 3000 --gap 20ms` for the first row.

| Since its consensus | p99, ms | The least that distance allows | Download, kB |
| --- | --- | --- | --- |
| It is current | 959, 1,007, 997 | 880 | 4 |
| 8 hours | 1,389, 1,372, 1,298 | 1,110 | 120 |
| 24 hours | 1,648, 1,654, 1,649 | 1,100 | 260 |

| What | Method | Result |
| --- | --- | --- |
| A 200-byte message, with no distance | `go test ./cmd/lanternpost -run - -bench WaysIn` | 21 ms on a newly connected `Stream`, and 34 ms through a `Conversation`. Before c765393, 20 ms by SOCKS5, and 69 to 93 ms by `send`. |
| 50 MB over relays of 60 Mbit/s | The same | 7.5 to 7.8 s by either type, and up to 8.8 s by the others. |
| Sealing | `go test -run - -bench Sealing .` | It adds nothing measurable to a short text, 0.14 s to 50 files of 20 kB, and 0.5 s to 100 MB. |
| 200 files of 20 kB, with no distance | `bench/many-files.sh --scenario $PWD/lab/testnet/testdata/fast` | `send` takes 1.2 s, and once took 2.4. `replies --into` takes 1.3 to 1.8 s. |
| A text behind 50 MB, at 160 ms | `bench/beside-files.sh` | 0.25 s by the page, and [under 0.5 s by the commands](texts-beside-files.md). |
| A phone's peak memory, with 6,000 relays | `go test -v -run TestPeakMemory .`, which gives it eight cores | 23 MB. An inbox that stalls in mid-upload adds 1 to 3 MB. |
| An idle stream's data | `go test -v -run TestIdleData . -timeout 0 -idle 12m` | 1.8 MB a day. |
| Radio wake-ups an hour | `go test ./e2e/library -v -run WakeUpsAnHour -listen 10m -timeout 0` | None after `Sleep`. When idle, about 145 with the default keep-alive, and 35 with one of 100 s. |

### In detail: under faults

The [black-box check](../docs/testing.md#the-black-box-check) ran for two to five minutes on four cores of a busy machine, on commits from cd1baa1a to b63da4c0.

| Seed and flags | Verdict |
| --- | --- |
| 66001, `--replicas 3`; 66003, `--replicas 5 --harsh`; 66010 and 77001, `--replicas 3 --harsh` | Held |
| 66007, `--restores 15`; 77002, `--harsh` | Held |
| 66002, `--restores 15` | **Failed** on a warning that the manual allows. Its record passes the amended checker. |
| 66005, `--harsh`; 66006, `--replicas 3 --harsh` | **Failed** on an overloaded machine: the service was still behind at the end, and in the second, failover was slow and deleted text stayed 75 s. Both held on a quieter one. |

On several machines it last ran at ce69074, where it held with power loss and a partition.

## The seventh release in detail

[The results](../docs/results.md) have the commands. Each group ran on a fresh guest of 32 cores that ran nothing else, with the two builds in turn.

### The stairs of 46a71301

    lanternpost testnet run peak --relays 240 --median 40Mbit/s --users 16000 --clients 20 --inboxes 20 --authorities 1 --lanes 25 \
        --probe-rate 4000Mbit/s --probe-interval 24h --believe-founders --epoch 1m --turnover 10m \
        --load 0.2 --steady 10s --surge 0.7 --stairs 14 --duration 122s --drain 15s --seed N

Both builds leave attachments unanswered, so the command exits with 3. Each stair lasts 8 s, and each cell has seeds 7701 to 7703. Goodput counts whole messages, since the counter of bytes in order is not in the product. "None" means that over 1% of small messages were never answered.

| Offered, Gbit/s | Goodput, 81d37841 | Now | Warm p99 in s, 81d37841 | Now |
| --- | --- | --- | --- | --- |
| 1.6 | 1.56, 1.57, 1.61 | 1.55, 1.55, 1.61 | 0.67, 0.66, 0.70 | 0.67, 0.66, 0.68 |
| 1.9 | 1.70, 1.86, 1.86 | 1.63, 1.91, 1.87 | 0.89, 0.82, 0.76 | 1.04, 0.69, 0.73 |
| 2.3 | 2.07, 1.59, 1.90 | 1.58, 2.17, 2.25 | 0.92, 1.74, 0.80 | 1.36, 0.73, 0.75 |
| 2.7 | 1.05, 1.18, 1.56 | 1.46, 2.09, 2.54 | 2.15, 1.00, 0.98 | 2.65, 1.32, 0.98 |
| 2.9 | 0.62, 0.84, 1.43 | 1.14, 2.45, 2.67 | 1.98, 22, 1.62 | 2.30, 1.76, 1.10 |
| 3.2 | 0.29, 0.18, 0.99 | 1.49, 2.57, 2.79 | None, 41, 1.36 | 2.85, 1.36, 1.26 |
| 3.6 | 0.08, 0.24, 0.75 | 1.55, 2.27, 2.89 | None, 67, 4.8 | 3.40, 2.20, 1.66 |
| 4.0 | 0.14, 0.36, 0.77 | 1.39, 2.05, 2.63 | None, none, 42 | 3.50, 1.92, 2.10 |
| 4.2 | 0.17, 0.45, 0.30 | 1.81, 2.13, 2.40 | None, none, 62 | 3.45, 2.55, 2.20 |
| 4.6 | 0.24, 0.41, 0.22 | 1.52, 1.97, 2.09 | None | 3.25, 3.15, 2.80 |
| 4.9 | 0.23, 0.25, 0.31 | 1.33, 1.42, 1.55 | None | 4.90, 3.05, 3.70 |
| 5.3 | 0.19, 0.29, 0.43 | 1.10, 1.29, 1.31 | None | 6.40, 3.20, 2.95 |
| 5.6 | 0.17, 0.30, 0.38 | 1.05, 1.36, 1.12 | None | 4.35, 4.00, 3.85 |
| 6.0 | 0.26, 0.28, 0.32 | 0.86, 1.43, 0.90 | None | 4.70, 3.35, 5.30 |

The best loads were 1.61, 2.25 and 2.70 Gbit/s, which is 0.85, 1.14 and 1.38 times those of 81d37841, against a goal of 1.3. Only the first run reached three times its best.
81d37841 rebuilt 10,078 to 13,867 circuits. Its 2.3 Gbit/s twice had a p99 under 1 s, but 7 to 9% of those bytes never arrived, perhaps because of the later stairs.

### Beside Tor on a crowded host

These are seeds 7701 to 7703 on 79e28e0c. The referee called every run invalid but our second, since the host withheld up to a third of the CPU.

| | Tor | Lanternpost |
| --- | --- | --- |
| Small p99, ms | 1,579, 771, 787 | 660, 548, 673 |
| Attachments' median, s | 2.90, 1.21, 1.33 | 1.11, 0.80, 0.99 |
| Their p99, s | 21.3, 12.3, 9.9 | 4.6, 4.5, 4.2 |
| Relay CPU, s/GB | 35.6, 45.8, 40.4 | 24.7, 15.3, 20.1 |

No attachment was unanswered here. The two on seeds 7704 and 7706 were most likely [downloads at an exit whose buffers were spent](bugs/resting-connections-slow-downloads.md). When both builds played those seeds at once, each of today's runs again left one, and 81d37841 left two and none.

### The smaller measures

These measures of 65f38b17 ran side by side, each on its own cores. The cost run had seven cores and seeds 7704 to 7706.

| | 81d37841 | Now |
| --- | --- | --- |
| Cores for each Gbit/s in the cost run | 14.0, 14.2, 13.9 | 13.9, 13.5, 13.5 |
| Thousands of messages a second through an entry (`bench/carry --relay-cpus 8-11 --class chat --position entry --from 600 --factor 1.15`) | 154, 145, 146 | 138, 156, 132 |
| Through an exit | 226, 119, 221 | 193, 188, 182 |
| Thousands that an inbox forwards a second (`UNDER="taskset -c 0-3" bench/inbox/forwarding.sh --rate 15000,30000 --for 5s`) | 19.5, 15.9, 17.9 | 17.6, 18.7, 17.4 |

In `bench/beside-files.sh`, which hangs with 81d37841, 50 MB took 8.7 s up and 9.0 to 11.0 s down.
With 28 inboxes, a waking phone's p99 was 946 to 966 ms, 1,345 to 1,383 after eight hours, and 1,628 to 1,820 after a day.
In the simulator's `noisy-shifts`, 2.7 to 3.0% of circuits crossed a relay that was over 90% full. `flood-months` was worse than on [earlier seeds](dips.md), where it gained 1.21 to 1.29. It held 1.23 to 1.39 times its share of users, and met 1.45 to 1.65.
A GB of files of 16 MB took 3.0, 3.0 and 3.1 s of CPU, against 5.1, 3.3 and 3.2.
The replicas' 35 s a GB includes their start, and sources that begin at one machine. `bench/inbox/replicas.sh`, which gave the 17 to 20 s below, first lets sources reach their leaders, and cannot drive 81d37841.
A short reply took 52 to 53 ms on a `Stream` and 59 to 67 through a `Conversation`, against 39 to 40 and 46 to 55. We have not traced that loss.

The sections below were the results until then, and come from the commits that they name.

### Before the seventh release: cPU and overload

With 48 relays on 32 cores (`bench/cost.sh bin/lanternpost SEED`, seeds 9111 to 9113), 80d6d58d takes 11.7 to 12.5 cores for each Gbit/s.
Such a machine carries 1.8 to 2.4 Gbit/s. Offered 5.1, it [keeps 1.5 to 1.9](full-machine.md), and chat's p99 is 6 s or more.

On four cores (`bench/carry`), an entry carries 143,000 to 159,000 messages a second, and an exit 101,000 to 113,000.
Offered 1.6 to 2 times its best bulk, after 7 s a middle keeps at least 90% of that best, an exit 87% and an entry 70%.

On three cores at 4722eb6, thousands of streams outlast an inbox's outage, an exit's pause or an entry's restart (`bench/scenarios`, seed 2471). Every message is answered within 8.0 s.

### Before the seventh release: beside Tor

The [referee](../bench/referee/README.md) plays the same 60 relays and 1,500 users on a1bd5191 and on Tor 0.4.9.11 with `TCP_NODELAY`, alternately on 32 cores.
The command is `sudo bench/measure.sh SYSTEM -seed N -duration 20s peak`, with seeds 7401 to 7403.

| | Tor | Lanternpost |
|---|---|---|
| Small p99, ms | 694, 744, 952 | 566, 583, 711 |
| Attachments' median, s | 1.15, 0.96, 1.24 | 0.97, 0.83, 1.03 |
| Their p99, s | 8.6, 16.5, 14.3 | 8.7, 6.3, 5.9 |
| Relay CPU, s/GB | 38.0, 41.3, 38.8 | 19.7, 18.9, 19.1 |

In [four pairs](short-transfers.md) where the host withheld CPU time, our attachments' median was 0.4 to 4.4 times Tor's.
At load 0.8 (cae9afa, mostly invalid runs with a late emulator), our attachments' p99 was 28 to 30 s, and Tor's 37 to 55.
On `narrow` (cae9afa, seed 9305), our small p99 was 807 ms against Tor's 2,010, but attachments were slightly slower.
**Small messages there [remain slower](gathering.md#overbooking-and-chat) than in the release faa8cd6,** with a p99 of up to 744 ms against 660.

### Before the seventh release: lines and failures

These are [replays](../docs/testing.md#the-replay), on commits from cae9afa to 792eb4d.

- **Three times a bottleneck's load** (`go test ./lab/replay -run ThreeTimes -every-bottleneck -timeout 1h -v`, 48363fa): the worst of 63 cases carries 0.87 of its best goodput on seed 1. On seeds 2 and 3, [eight runs fail](chance-failures.md#still-open), and the worst carries 0.61.
- **A line shared with TCP** (`-run NeitherSide`): in 100 cases on seed 1, TCP gets at least 0.36 of a fair share, and our circuits 0.42. Other runs have given TCP 0.27.
- **`chat` at load 0.55** (`bench/replay`, 62f20ab): the p99 is 0.63 to 0.79 s on six seeds, and 1.2 and 3.0 s where [an exit is full](full-of-chat.md).
- **`peak` at load 0.8** (62f20ab, seeds 11 to 16): attachments' p99 is 14 to 28 s, and one seed leaves nine unanswered.
- **An end cut off at peak load** (`-run FailoverAtPeak`, 16 seeds, 03257d8): its senders' p99 is 1.75 to 2.05 s for an entry, and 1.54 to 2.69 s for an exit.

An exit that colludes with an entry gets 0.89 to 1.13 times its share of a day's messages (`AccomplicesShare` in `lab/circuittest`, 03257d8).

### Before the seventh release: weights

`lanternpost sim run examples/sim/SPEC.toml --seeds 831,832,833` runs the [simulator](../docs/testing.md#the-simulator), with witnesses named for two thirds of the honest capacity. [The journal](weights-on-real-lines.md) has each spec's seeds and commit.

| An attacker's gain over its share | Mean | Best epoch |
|---|---|---|
| A sixth of the capacity (`months-sixth`) | 1.06 to 1.09 | 1.25 |
| A third (`months-third`) | 0.93 to 0.96 | 1.01 |
| A fifth, with many identities (`fifth-founders-crowd`) | 1.04 to 1.07 | 1.08 |
| One line with 100 identities (`fat-link`) | 0.73 to 1.05 | 1.37 |
| Floods entries for 60 days, [as entry](dips.md) (`flood-months`) | 1.21 to 1.29 | |

Without attackers, the weights' mean distance from the oracle's is at most 7.9% (`lossy`, `missing`, `competing`, `trunks`).
In `noisy-shifts`, 2.7% of circuits cross a relay that is over 90% full.
With 20% noise, a new gigabit relay has its full weight within ten epochs in 182 cases of 200 if it misses 2% of its drills, and in 58 of 80 if it misses a tenth.
On real processes, a line with six identities counts at most 0.91 times (`bench/liars`).

### Before the seventh release: one service

On four cores, a lone inbox forwards 14,300 to 16,700 messages a second (`bench/inbox/forwarding.sh`). A GB of large uploads takes 2.6 to 3.2 s of CPU (`bench/inbox/cost.sh`), and 4.0 to 4.6 in files of 1 MB.
Through three replicas, a GB that is uploaded, read and deleted takes [17 to 20 s](cheap-replicas.md), and a forwarded message about 415 µs with 24 shards.
A connection takes 18 kB of memory at rest, and 24 to 36 kB in use.

### Before the seventh release: clients

A waking phone's first message has this p99 in milliseconds, among 6,000 idle relays in virtual time (`go run ./bench/waits cold --seed N --phones 3000 --slept HOURS --prekeys INBOXES`, seeds 9401 to 9403). The first cell had 1,000 phones.

| Its consensus | 28 inboxes | 430 inboxes | Distance alone |
|---|---|---|---|
| Current | 927, 938, 948 | 948, 944, 958 | 880 |
| 8 hours old | 1,332, 1,375, 1,396 | 1,477, 1,473, 1,533 | 1,120 |
| 24 hours old | 1,778, 1,680, 1,864 | 1,790, 1,644, 1,765 | 1,110 |

- After a day it downloads 260 kB, or 272 with 430 inboxes.
- At a round trip of 160 ms, 3 MB take 1.55 s up and 2.0 s down (`bench/beside-files.sh`). Twenty captioned photos take 1.9 s in one letter, and 2.3 to 2.6 s in twenty.
- With no distance, a short message takes 21 ms on a `Stream`, and 34 ms through a `Conversation`. Over relays of 60 Mbit/s, 50 MB takes 7.5 to 8.8 s (`BenchmarkWaysIn`).
- A phone's memory peaks at 23 MB, or up to 3 MB more if an upload stalls (`TestPeakMemory`).
- An idle stream uses 1.8 MB a day (`TestIdleData`). By default the radio wakes about 145 times an hour, and never after `Sleep`.

# Unexplained runs, tried again

The tester of clients' records, a model, repeated these on 5024eadc, with all nodes on four busy cores of one machine.

| Earlier run | What happened this time |
| --- | --- |
| [Users' programs ended under an overload](slow-machines.md), and their errors were not kept. | No user had an error. Two overloads were drained, and all 400,697 and 299,545 messages arrived once and in order, up to 212 s late. Two others were not drained, since the rig gave up. The full size was not tried. |
| Black-box seed 66005 failed. | Every promise held through 120 faults. |
| Seed 66006 failed. | Failover was slow again, with waits of up to 10.7 s. The service read all 97,801 messages, about seven minutes after the last was sent. Deleted text stayed for up to 14.7 s. |
| A record with restores once had wrong counts. | A like run had five. The checker reads the summaries some seconds before the lists, and each extra item had been sent within half a second of the clients' cut. |

One lead came of them, which is [followed below](#goodput-after-two-machines-pause). After two machines had paused for 10 s, goodput stayed at a third for 140 s, while busy users kept dialling again. A second try recovered within 50 s.

## The other runs

Another model repeated the rest on eb41486d, with all nodes on three cores of a shared machine. Each figure is one run. Commands are those of `lanternpost testnet run`, unless they name another.
**No message stayed stuck.** In every run all were answered, and none was lost, repeated or out of order. The first runs' journals are gone, so this does not prove it of them.

### Unanswered at the full size

[The mend for a starved gateway](return-from-an-outage.md) had run only in the replay. These 64 inboxes give a consensus of 88 kB.

    peak --seed 47102 --relays 24 --median 20Mbit/s --users 1600 --clients 2 --inboxes 64 --believe-founders \
        --epoch 45s --turnover 10m --warm-up 15s --load 0.25 --duration 80s --drain 240s

For 110 s we stopped one client host for 55% of the time, and kept it on a core with six busy loops. It got 0.07 cores.

| Build | The host's two consensuses came late by | Refusals for an old epoch | The slowest first message of a new stream |
| --- | --- | --- | --- |
| With the rule of aa13cc74 taken out | 50 and 38 s | 604 | 73 s |
| Unchanged | At most 1 s | 0 | 5.1 s |

So real programs show both the fault and its mend. With either build, some of that host's attachments waited for as long as it was starved, which is [a known issue](bugs/waits-under-overload.md). All 44,852 messages were answered about 11 s after it got its CPU back.
A run of 150 s with three busy loops and `--outage 20s --outage-at 70s` answered all 84,845.

The full size was not tried. The other 1,100 or so unanswered messages of that run, and the first full run's 30,150, still have no proven cause. Both runs ended 30 s after their highest stair.

### The slow return

We played this plan with bundles on eight machines in namespaces, by `MACHINES=8 START=+22s bench/bundles.sh`. Two machines were cut off, and an authority died.

    --bundle-tcp --large-segments --relays 32 --median 20Mbit/s --users 1200 --clients 8 --inboxes 64 --believe-founders \
        --epoch 45s --turnover 10m --warm-up 12s --load 0.12 --outage 20s --outage-cuts 0.25

| Seed, `--outage-at` and `--duration` | An epoch began in the outage | After the return, every client had its consensus within | The last build of over 3 s ended within |
| --- | --- | --- | --- |
| 1, 35s, 110s | No | | 10 s |
| 1, 11s, 75s | Yes | 4 s | 2 s |
| 2, 11s, 75s | Yes | 6 s | 5 s |

No small message waited over 29 s, the outage included. So the waits of 30 to 58 s after the return **did not recur, and stay unexplained**. In the last two runs, two and five client hosts that had not been cut off still got the consensus 8 to 13 s late.
In the first run, users with intact ends had a p99 of 3.9 s for 10 s after the return, on cores that were 93% busy. A returning host that is also starved was not tried.

### Late or stuck

| Earlier run, and what it left | Command | Messages | The last answer came after the last send by | The drain's longest time without an answer |
| --- | --- | --- | --- | --- |
| [A surge](bugs/backlog-starves-chat.md), 948 | The scenario `sudden-surge --users 4000 --seed 24701`, with `--epoch 1h --warm-up 15s --drain 900s` | 572,522 | 90 s | 3.2 s |
| [Stairs of chat](lagging-readers.md), 7 | The scenario `chat-stairs --users 3000 --seed 9104`, with `--epoch 1h --drain 600s` | 363,983 | 17 s | 0.2 s |
| [A small cost run](lagging-readers.md), 4 | That of `bench/cost.sh` on seed 9111, with half its relays, users, clients and inboxes, and `--believe-founders --drain 300s` | 32,742 | 6.8 s | 5.3 s |
| [Two with bundles](bundles.md), one each | `bench/bundles.sh` on seeds 1 and 2, with a drain of 25 s | 6,772 and 6,847 | 3.1 and 0.9 s | 1.3 s |

The surge's relays were again measured far too low, at a median of 0.22 of their lines. One stream went 153 s without a receipt, and then finished. The cost run's earlier drain of 5 s would again have cut off an answer.

### The collapse

    peak --relays 48 --median 40Mbit/s --users 1800 --clients 3 --inboxes 3 --lanes 120 --seed 9411 --authorities 1 \
        --believe-founders --epoch 1h --load 0.3 --duration 25s --drain 300s

| Priorities, with 407 Mbit/s offered | Goodput, Mbit/s | Chat's p99 and longest wait, s | Circuits rebuilt |
| --- | --- | --- | --- |
| The rig's | 151 | 0.92, 1.7 | 1 |
| Equal, under `setpriv --bounding-set -sys_nice` | 113 | 0.88, 1.6 | 0 |

[The collapse](stalls.md#what-is-left) **did not recur, and stays unexplained**. Its 32 cores were not tried. We did not trace the inboxes, so these runs say nothing of their commits, and do not rule out a standstill of a second.

### Slowness

| Earlier run | What happened this time |
| --- | --- |
| [Chat's p99 of 4.6 s](second-exit.md) on seed 9711 | **Traced to the inbox's beat.** `bench/replay -exact -messages -files-at-once -load 0.8 -seed 9711 peak` gave 2.8 s. Of 8,839 small messages over 1 s, 8,810 awaited a reply, and 7,327 of those at one inbox. The six exits with the most had alike shares of them. The replay's service makes its 170 replies a second one after another, and a busy inbox beats 100 times a second unless it sees that its service is behind. With the beat taken out, the p99 was 0.67 s. The beat saves CPU, so we left it. |
| [30 uploads in 496 s](balance.md) | Not repeated. On 0208e909, `TestSmallFilesThatComeOneByOneTakeAtMostTwiceAsLongAsOne` took 113 to 149 s for them on seeds 1 to 4. That case alone took 108 to 215 s on seeds 1 to 30. The rule is not in the product. |
| [A p99 of 1,710 ms](cost-run.md) | Not repeated. The small cost run above had 550 ms, on cores that were 62% busy. |
| [Files at 4.4 times Tor's time](short-transfers.md) | Tor was not run again. Shedding would explain it: attachments' median was 0.7 s in the cost run, and 9 to 12 s on the full cores of the two runs above, while chat's p99 stayed under 1 s. |
| [Replicas' p99 of 500 ms](replicas-on-machines.md#against-postgresql) at 1,000 a second | Seen once, and not traced. Three processes with six shards served `bench/inbox users --count 3000 --for 3s` and `forward`. One of three runs on a shared disk began with p99s of 369 and 277 ms, and then had 39, with no change of leader. The run whose syncs we timed had none over 36 ms, and p99s of 38 to 113. In memory they were 16 to 63. |

### Oddities

| Earlier run | What happened this time |
| --- | --- |
| [Slow downloads in the bridges' rig](bridges.md) | **Traced to the emulator.** By UDP, 20 MB again took 4.5 s up and 13.2 s down, while the exit's socket was full. An emulated TCP read sleeps for its bytes' time on the line, and nothing crosses between reads. With that wait taken out, the download took 4.9 and 5.0 s. A smaller MTU and a shorter TCP timeout gained nothing. So a testnet understates one download's speed. |
| [No report from dadca897](short-transfers.md) | **Traced to that commit's adapter.** On seeds 11 and 12 the referee ended at once, since a proxy refused a network file that named no entries. Commit 140a0116 mended that. Today's code gave a valid report on seed 11 and four cores. |
| [A relay measured at 0.35](crews.md) | Seen only far past what the cores carry. We founded `gigabit-exit --users 800` with `--lanes 250 --probe-rate 4000Mbit/s`. With 0.1, 0.4 and 2 times its lines, the least measure was 0.89, 0.82 and 0.08, and the median 0.94, 0.93 and 0.26. One low relay among sound ones did not recur. |
| [A `send` of 10.8 s](many-files.md) | Not repeated. `bench/many-files.sh` with 1,000 files, on the bridges' scenario with delays of 75 ms, took 8.4 to 8.8 s in four rounds. Each took over 10 s of CPU, so a busy machine would show. |

That last run left a new lead. `replies --into` took 20, 22, 26 and 27 s for each further 1,000 files of one conversation, and its CPU time grew from 12 to 29 s. Every file arrived.

### Goodput after two machines pause

We stopped two of three replicas' processes for 10 s, under `bench/inbox users` and `forward`. With `--count 3000 --busy 0.5` and 4,000 messages a second, the backlog was gone about 25 s later.
With `--count 12000 --rate 9000,9000,3000 --for 20s`, which is about twice what the cores carry, goodput fell to a third or less for about 15 to 20 s, in each of three runs. Every message arrived once and in order.

**The benchmark makes one user's wait everyone's.** It offers all messages from one loop, and `Send` blocks once a stream has 1,024 without a receipt. In the two runs that we traced, one busy user held that loop for 35 and 32 s, and goodput came back within 15 s of its letting go.
That user had been refused as busy, and then waited 16 to 18 s after its last dial. In the last run the listeners' queues were nearly empty meanwhile, and the cores were full.
We suspect the handshakes of 12,000 users in one process, but did not profile it. A fall that lasts 140 s was not seen.

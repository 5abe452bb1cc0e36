# Lines: what an overloaded inbox does with the work that it cannot do yet

## The problem

[After 40 s of overload](bugs/overload-never-drains.md), a replicated inbox gave next to no receipts, for as long as its sources waited. Only memory bounded what a process gave the store, and that was several seconds of work.
A source without a welcome tries another process after 3 to 4 s, and one without a receipt after 12 s. Released clients cannot be changed, so the inbox has to answer within those times, whatever it is offered.

Two earlier fixes had patched the same loop: [a limit of 8,192 calls at a leader](slow-machines.md), and [portions for each connection](one-service.md). Neither bounded the sum over all connections in time.

## The design

Each process has a *line* for each shard (`inbox/line.go`).

| Rule | Why |
| --- | --- |
| A shard is given what it has lately saved in 250 ms, and its part of 1.5 MiB. | The store's queues stay short, so hellos, the service and the replicas' own traffic are answered. The fixed part evens out the processes' shares. |
| It may also have what the other shards leave of that 1.5 MiB. Processes that do not lead it share as much, evenly or by their part of its streams. | Where commits take longer than 250 ms, a shard's own part would be all that it got. |
| The shards share 1.5 MiB for each 3,000 connections, up to four times that. | A shard of [the large run](one-service.md#run-f) needs 2.2 MB a second, and a machine there serves two or three. |
| The rest waits with its connection. A turn saves a portion, which is a second's work divided by those who wait. | Every source has a receipt every few seconds, and a batch still holds several messages. |
| A connection reads ahead only its portion. | The pool for chat is seldom empty, and the backlog stays with the sources. |
| Connections that have just had a turn alternate with the others. | A source that sends one message does not wait for a whole round. |
| A hello passes the line, the pool and the lane's queue of chat, and receipts pass replies that wait. | Lateness earns no new connection. |
| A connection that waits looks for a hang-up every 1.5 s, and a lane skips a call whose source has left. | Dead connections cost no work, and hold no seat. |

Files and large messages keep their own pool and queue. The client is unchanged.

## Method

Three processes with 24 shards had five cores and stores in memory. 8,000 sources on three more cores offered 150,000 keyed messages a second, with at most 100 each under way. A service answered and deleted each message.
The host was shared, with a load of 30 to 120 on its 32 cores, and each row is a single run of 40 or 60 s. So differences of under a quarter mean little.

| Step, each with those above it | Receipts a second, late in the load | The service's reads a second | Longest wait | Dials a second |
| --- | --- | --- | --- | --- |
| 67f89e29 | 900, and 30 after the load | 0 | No end | 1,400 |
| Lines with a round of 2 s | 45,000 to 78,000 | 2,300 | 26 s | 10 to 100 |
| More deletions in a commit that sources have filled | 31,000 to 46,000, and 4,000 late in the drain | 10,000 | 37 s | 30 to 900 |
| Shards share the time for erasing, a round of 1 s, and a pong that is timed from the last answer | 55,000 | 10,000 | 23 s | 15 to 35 |
| The window follows a second's work, and not the last quarter's | 39,000 to 59,000 | 15,700 | 7 s | 0 to 9 |

A calm inbox is no slower. These are three alternating runs of `replicas.sh users` and `forwarding.sh` in `bench/inbox`, with `--count 2000 --rate 5000 --for 6s`, on eight cores of that host.

| | 67f89e29 | With lines |
| --- | --- | --- |
| Replicas: receipts' p99, ms | 343, 648, 552 | 187, 251, 443 |
| Replicas: CPU, s | 23.6, 25.2, 25.7 | 23.3, 24.7, 24.7 |
| Lone: receipts' p99, ms | 117, 200, 139 | 152, 87, 68 |
| Lone: CPU for a message, µs | 243, 304, 313 | 283, 300, 316 |

In steps of 15 s, the replicas kept up with 30,000 messages a second and not quite with 40,000. Offered 150,000 for a minute, they saved 45,000, and 40,000 with a machine killed after 20 s.

## What failed, and wrong guesses

- **A window of what was saved in the last 250 ms.** Answers come a commit at a time, so each commit renewed its own size and added the fixed part. Calls spent 1.3 s in the store, and leaders gave up their shards for that. With the slower average they spend 0.6 s, and no lead moved.
- **We took the repeats for the main cost,** as a profile of the collapse had shown. Once lines had ended them, nearly half of the CPU went to compactions. Each shard rested between erasings as if it had the machine to itself, so 24 of them never rested. Without any erasing, a like build saved 58,000 a second in place of 44,000.
- **Steps of 1,024 deletions at all times.** The service then caught up at the machines' full power, and a lone message waited up to 3 s meanwhile. The step now grows only with the sources' part of a commit, and such a message waits at most 0.4 s.
- **A pong that is timed from the reader's last pause.** A reader resumes as its turn begins, so a slow commit came before the pong.

Three options were not built. A refusal with a time to wait costs each source a handshake, and a released client ignores the time. More patience in the client would let an exit hold a stream for longer. A fixed window would either starve distant replicas or flood a slow machine.

## What is left

- The rate falls as the store grows. A lone inbox went from 75,000 to 38,000 a second over three million messages, since each text's name is looked up in ever more tables. [A later build](rewriting-hashes.md#the-result) slows less.
- A refill takes its CPU from the same machines. In one run the rate was 9,000 to 23,000 a second for 30 s after a machine had lost its disk. [A later build](the-beat.md#a-refill-under-load) on more cores kept its receipts, and its service read a third less.
- When commits take well over 250 ms in every shard at once, a process has little more than its 1.5 to 6 MiB under way, which can be less than the replicas would take. [That starved busy streams](bugs/slow-commits-starve-busy-streams.md), so a leader with CPU to spare is now given 750 ms.
- Sources are not slowed for a service that is behind. It read a third as much as they sent on replicas, and a tenth on a lone inbox, and the store holds the rest. One worker on a lone inbox then caught up at 8,000 to 18,000 a second.
- All of a machine's shards erase at about the same time. The rate then dips to about half for ten seconds. [They now take turns](rewriting-hashes.md#the-result).
- If a shard cannot give each connection one message in 12 s, sources still dial again. Their old connections are dropped, but the handshakes cost CPU.

# How long an attachment must wait

## The problem

Attachments are 50 kB to 2 MB, so most are over before any controller has found its rate. On `peak` their median was that of Tor, and the goal is 0.7 of it.

**What is possible.** The replay's report has two rows for this. Distance and the lines allow a median of 424 ms. TCP's slow start between the exit and the destination makes it 550, which is half of Tor's.
Both are for a file that has its path to itself. We took 1,101, and **still 929 on a nearly idle network**. So the [earlier guess](long-transfers.md#attachments), that the rest was the sharing of busy lines, was wrong.
A trace of each cell showed three causes. A download waited a round trip after 32 cells. A slow middle started at an eighth of its line, and was dealt cells as if at half. And a file's last cells took its longest leg, 100 ms longer each way than its shortest.

## Options

The measure is `go run ./bench/replay -exact -duration 10s -users 600 peak`, over all attachments of seeds 3 to 6. The band is the use of the least used relays over the network's, as a mean.

| Option | Median, ms | Band |
| --- | --- | --- |
| As before | 1,101 | 0.85 |
| An exit starts with 128 cells, and first windows are otherwise 1,024 | 997 | 0.79 |
| That, and slow lines start at half of their rate | 988 | 0.84 |
| That instead, and short transfers spare long legs | 959 | 0.65 |
| That instead, and nothing waits to fill a batch or a train | 972 | 0.77 |
| **128 cells and 256; 0.6 of a slow line; long legs spared unless their middle is slow; 60 ms of backlog at a leg, at its true rate** | 938 | 0.90 |
| The same with first windows of 512 | 927 | 0.88 |
| That with 80 cells in place of 128 | 954 | 0.88 |
| Slow middles nearly left out, and every start as bold as we tried | 885 | 0.54 |

Each of these moved the median by 2% or less: four times the share for a transfer's first 400 kB, also at load 0.8; a client's link that starts at 60 Mbit/s; an exit's TCP buffer that grows four times as fast; and first grants twice as large on fast lines.
To see what TCP costs, we changed its model under the second row. Without HyStart the median was 947, and without any slow start 869. An exit could choose Reno for its uploads, but that overrides its operator and slows long transfers, so it was not built.

At load 0.8 the median fell only from 1,427 to 1,326, and small messages' p99 rose by 3 to 42 ms. Chat then had the bolder start too. That let a crowd of newcomers hold up those who were there, so now only bulk has it.

On the referee, with seeds 5101 to 5103, two runs side by side, and chat's start still bold, the medians were 841, 894 and 833 ms. Earlier runs gave 1,096 to 1,130 for `dadca897`, and 1,007 to 1,105 for Tor. **That is 0.81 of Tor's, and misses the goal.**
At load 0.8 they were 1,583, 1,464 (an invalid run) and 1,548, which is 1.02 of Tor's against a goal of 0.9. The p99s at load 0.5 were 3.4, 8.0 and 3.6 s, against Tor's 10.0, 7.0 and 18.8.
What is left lies mostly at small exits. A file of median size waited 210 ms over its least at the largest exit, and 400 to 1,100 ms at most of those under 30 Mbit/s.

## The price

**The exit's 128 cells were taken back,** so the figures above are better than today's. On a line of 64 kbit/s they made a first download a backlog of 23 s, where it was 6, and passed only a loosened
`TestAnExitsFirstWindowDoesNotSwampASlowLine`. With 32 cells and that test as it was, the replay's medians on seeds 3 and 4 are 1,284 and 1,040 ms, against 1,155 and 834. The commit is "Start short transfers faster, and keep them off long legs".

The next thing to try is a larger first window that the client asks for, only on a circuit that it opens to fetch a file, and only on a line that it has seen to be fast. That exit would learn as much a round trip later.

A route now tells the entry roughly how much longer each leg is. It could already time the legs' answers.

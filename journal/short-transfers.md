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

## Where the time goes

A second trace timed each stage, on `-duration 8s -users 500 peak` with seeds 3 to 6. These are files of 150 to 600 kB that had their stream to themselves, in ms from when they were due.
The circuit's round trip was about 200 ms, and TCP's from the exit to the destination 55.

| Upload | ms | Download | ms |
| --- | --- | --- | --- |
| The first cell reaches the exit | 119 | The answer's first byte reaches the exit | 164 |
| The exit has a batch, and starts TCP | 167 | It has sent 32 cells, after two of TCP's rounds | 236 |
| Half of the cells have arrived | 316 | Their acknowledgement opens the window | 463 |
| The last has | 537 | It has read the last byte | 714 |
| The destination has all | 723 | It has sent the last cell | 768 |
| **The receipt is back** | **870** | **That has arrived** | **1,037** |
| Distance and the lines allow | 362 | | 360 |
| With TCP's slow start | 543 | | 508 |

Another 18% of the files waited behind an earlier one of their stream. With every cheap wait removed, the median was 897 ms at load 0.5 and still 739 at load 0.1.
The last cell takes about 100 ms longer than the shortest leg allows, because slow and distant middles carry their share. **So 0.7 of Tor's would cost the use of slow relays.**

The referee showed a cost that the replay's TCP does not have. An exit's socket began with 16 KiB, so a download's rounds had brought 8, 16, 39 and 88 kB where they now bring 12, 36, 84 and 181.

## What each change gave

Runs differ by about 2% for no reason. The lower rows use a model of HyStart that goes by a round's least delay, as Linux's does. The committed one leaves slow start at any late packet, which costs 4%.

| Change, by itself | Median, ms | Band | Kept |
| --- | --- | --- | --- |
| None | 1,055 | 0.92 | |
| A link starts at an eighth of its peer's line again, not three fifths | 1,050 | 0.89 | Yes. Two senders could overfill a slow relay, for no gain. |
| The last cell does not wait 30 ms for more | 1,037 | 0.91 | When writes wane |
| The first cells do not wait for a batch | 1,031 | 0.92 | Yes |
| An exit starts with 256 cells | 921 | 0.90 | No: see below |
| First windows of 1,024 | 1,002 | 0.86 | No |
| A client's link starts with 400 packets at 60 Mbit/s | 1,030 | 0.88 | No |
| **With the other HyStart** | | | |
| None | 1,010 | 0.90 | |
| The three kept ones, and an exit that asks after 8 cells | 955 | 0.88 | With less proven, see below |
| The first four, and no burst on a slow leg: the base of the rest | 887 | 0.85 | |
| Each cell takes the leg on which it would arrive first | 867 | 0.73 | No |
| 25 ms of backlog at a leg, not 60 | 869 | 0.76 | No |
| No gathering of trains, or of an exit's reads | 866 | 0.85 | No, for the CPU's sake |
| A middle claims more for a long queue | 892 | 0.86 | No |
| First grants three times as large | 893 | 0.86 | No |
| Nearly all of those, with bolder starts | 798 | 0.68 | No |

Keeping a transfer's first 96 cells, or its last 40, off long legs gained nothing.

Two steps of precedence for the first 250 kB, and one for the next, gain nothing at load 0.5. At 0.8 they took the median from 1,463 to 1,369 ms, and the p99 from 12.1 to 12.3 s. On `narrow` the p99 rose from 14.1 to 15.0 s. We kept them. At load 0.5, four steps were worse than none.

## The exit's first window

Any design in which a client asks for more tells the exit something about a user who only chats. One in which all clients ask alike is the large window again.
So the exit still goes by acknowledgements, but asks after TCP's first window, and goes by how long the cells took in place of a limit on their queue, which load often broke.

Letting each cell prove 20 gave medians of 922 ms, 12 gave 913 and 8 gave 956. **We kept 8.** Behind a policer of 64 kbit/s with a burst of 16 KiB, 200 kB took 28 to 52 s before, 29 to 56 s with 8, and 30 s to over a minute with 12 or 20.
Lines of 64 to 1,000 kbit/s that queue were no slower. A policer whose burst is 32 KiB or more fools both the old proof and the new, and such a download often takes over a minute. We suspect that the legs reorder the window, and have not mended it.

## Beside Tor

The referee played `peak` for 30 s, Tor and we alternately, at the commit "Let a few cells prove a smaller window". Each cell has Tor's figure and then ours.
**Only seed 7301 is valid.** The host starved the other runs of CPU, and our attachments then mostly suffered far more than Tor's.

| Seed and load | Median, ms | p99, s | Small p99, ms | Relay CPU, s/GB |
| --- | --- | --- | --- | --- |
| 7301, 0.5 | 1,049, 865 | 6.9, 4.2 | 792, 566 | 39.7, 16.7 |
| 7301, 0.8 | 1,605, 1,325 | 22.1, 13.6 | 1,059, 585 | 36.4, 16.0 |
| 7302, 0.5 | 1,323, 2,155 | 9.1, 11.6 | 852, 1,202 | 44.5, 24.8 |
| 7302, 0.8 | 2,147, 5,012 | 18.0, 24.3 | 1,331, 1,211 | 39.7, 25.2 |
| 7303, 0.5 | 2,428, 10,709 | 20.8, 37.2 | 2,697, 1,809 | 43.1, 41.2 |
| 7303, 0.8 | 3,267, 1,359 | never, 20.9 | 1,905, 666 | 42.9, 24.8 |

## `peak` beside Tor

This is commit a1bd5191 and Tor with `TCP_NODELAY`, alternately, alone on 32 cores of AMD EPYC. The command was `bench/measure.sh tor|lanternpost -seed N -duration 20s peak`.
All six runs were valid. The host withheld 7 CPU seconds from Tor's first, and at most 2 from any other.

| Seeds 7401 to 7403 | Tor | Lanternpost | Ratios | Median ratio |
| --- | --- | --- | --- | --- |
| Small p99, ms | 694, 744, 952 | 566, 583, 711 | 0.82, 0.78, 0.75 | 0.78 |
| Attachments' median, ms | 1,145, 960, 1,242 | 967, 829, 1,030 | 0.84, 0.86, 0.83 | 0.84 |
| Their p99, s | 8.6, 16.5, 14.3 | 8.7, 6.3, 5.9 | 1.01, 0.38, 0.41 | 0.41 |
| Relay CPU, s/GB | 38.0, 41.3, 38.8 | 19.7, 18.9, 19.1 | 0.52, 0.46, 0.49 | 0.49 |

The attachments' median misses its goal of 0.7.

## `narrow` beside faa8cd6

These ran alternately on the same machine, from `bench/measure.sh lanternpost -seed N -duration 20s narrow`. The trunks were narrow for 10 s. Every message was answered.

| Seed | Commit | Small p50 and p99, ms | Attachments' median and p99, s | Goodput, Mbit/s | Relay CPU, s/GB | CPU withheld, s | Valid |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7411 | faa8cd6 | 305, 640 | 1.69, 19.6 | 139.5 | 28.6 | 1,073 | Yes |
| | a1bd5191 | 348, 744 | 1.32, 14.8 | 163.7 | 21.6 | 81 | Yes |
| 7412 | faa8cd6 | 255, 641 | 1.23, 14.3 | 157.1 | 25.3 | 1 | Yes |
| | a1bd5191 | 278, 633 | 1.08, 11.6 | 164.1 | 21.0 | 1 | No: senders woke 14 ms late |
| 7413 | faa8cd6 | 247, 660 | 1.15, 22.0 | 153.0 | 24.8 | 1 | Yes |
| | a1bd5191 | 287, 722 | 1.04, 11.5 | 163.9 | 20.0 | 1 | Yes |

**Small messages' p99 is 104 and 62 ms worse in the valid pairs,** and 8 ms better in the invalid one. Their median is 23 to 43 ms worse in all three. Attachments, goodput and CPU are better in all three.
Only seed 7413 is both valid and undisturbed by the host.

An earlier gap of 170 ms came from a busy machine, with `-load 0.25` and every delay set to 50 ms. These repeat that on 4 cores. A star marks an invalid run, so no pair is valid.

| Seed | faa8cd6: small p99, ms | Its CPUs' use | f6920590: small p99, ms | Its CPUs' use |
| --- | --- | --- | --- | --- |
| 7421 | 881\* | 79% | 927 | 64% |
| 7422 | 724\* | 69% | 822\* | 66% |
| 7423 | 772\* | 83% | 958\* | 70% |
| 12 | 726\* | 75% | 1,480\* | 94% |
| 11 | 9,492\* | 100% | 1,777\* | 97% |

Two runs of dadca897, on seeds 12 and 11, ended without a report. We did not trace why.

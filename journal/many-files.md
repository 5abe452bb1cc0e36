# Many small files

## The problem

At a round trip of 300 ms, `send` took 67 s for 100 files of 20 kB, and 3 s for one file of their size. Each file had a connection of its own, and waited for the
one before it to keep the order. The limit is the one file's time, since nothing in a list needs a round trip of its own.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| More circuits at once | It loses the order, and each file still costs a handshake and a slow start. |
| Small files on the stream's own connection | Messages would wait behind them. |
| A session for each file, inside one connection | Each has its own marks, of which a state holds only 32, and order needs a rule between sessions. |
| Steps that each say all that the inbox needs | Chosen. The inbox keeps no state for a file between steps, and saves up to 64 files in one transaction. |

Steps also made resuming simpler. The source reads and hashes the whole file as usual, and the transfer leaves out what an answer has shown the inbox to hold. That needs no second connection.
The window is 2 MiB and what moved in about the last second, up to 16 MiB. An upload on a near path has [a part of that](bugs/stalled-upload-takes-memory.md). The former 2 MiB capped an upload at 50 Mbit/s over 340 ms.

## Results

The commands ran on real relays, behind an emulated line of 50 Mbit/s and 300 ms, on four cores of a busy machine. Times are in seconds, and every run is listed.

| Files | `send` | As one file | `replies --into` | As one file |
| --- | --- | --- | --- | --- |
| 100 of 20 kB | 3.1 | 3.1 | 4.0 | 3.9 |
| 1,000 of 20 kB | 10.8, 6.9, 6.8 | 6.3, 6.3, 6.5 | 7.8, 7.7, 8.0 | 7.2, 7.0, 7.2 |
| 1,000 of 1 kB | 3.3 | 2.7 | 5.3 | 3.4 |

The run of 10.8 s is unexplained. The last download took 4.5 s of CPU.

`TestManySmallFilesTakeAtMostTwiceAsLongAsOne` plays the library in simulated time, at 183 ms. Files of 1 to 200 kB take at most 1.2 times as long as one.
**An upload of 1,000 files of 100 bytes takes 2.0 times as long,** since each has 134 bytes of framing. It was 2.5 until the hello got a write of its own: in one long write it counted as bulk,
and waited for the circuit's build. We first blamed the length of the first record of early data, and splitting that gained nothing.

A single attachment gains little. In the replay (`-messages -duration 10s peak`), just before and after the commit "Let one connection carry the steps of many files":

| Seeds 9601 to 9603 | Attachments' median, ms | Their p99, s | Small p99, ms | Cold p99, ms |
| --- | --- | --- | --- | --- |
| Before | 1,186, 1,286, 1,224 | 4.6, 8.4, 4.7 | 620, 734, 612 | 1,224, 1,482, 1,333 |
| After | 1,043, 1,257, 1,110 | 4.7, 7.2, 4.3 | 646, 733, 613 | 1,373, 1,535, 1,325 |

On a new circuit, an upload of 9 kB takes one round trip, and one of 15 to 100 kB about two. The second is the handshake's. More early data would remove it, but
would cost the file its forward secrecy, so we left it. A download ends with one more, in which the inbox records that it is taken. A transfer waits a second for another file, which then needs no handshake.

## What failed

- A new connection sent its whole window again. If each broke before its first answer, nothing ever got further. After such a break it now sends 128 KiB until it is answered.
- `send` briefly carried on another command's upload of a small file. That is saved in one step, so the command took it for the other's, and sent it again.
- Reading ahead on a second goroutine let a file's `Progress` run beside a read of its content, which it never had.

`replies` then still fetched files of over 1 MiB one at a time, which [changed later](texts-beside-files.md).

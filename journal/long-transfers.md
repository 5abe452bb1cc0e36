# Filling a line with one transfer

## The problem

On a clean home line, 50 MB went up in 10 s and came down in 35. A longer route, a fast and distant line, or a little loss each cost most of the rate.
The goal is 85% of the narrowest line from 1 to 200 Mbit/s and from 20 to 340 ms, 75% with 1% loss and half with 5%, and to be back there 10 s after a change.

**What is possible.** A cell has 1,350 bytes of payload in 1,480, so 91.2% is the most, less the loss. At 200 Mbit/s and 340 ms, 5,700 cells are on the line.
A lost packet holds up all later cells for one more round trip. At 1% loss some packet is lost twice about every half second, and at 5% three times.
So the ends must hold three to four round trips' cells, which is about 20,000 or 27 MB. They held 2,048.

**The measure** is `go run ./bench/replay lines fixed`: 68 transfers in virtual time, on one seed, each measured from 10 to 20 s after its start or its line's change. On the transport of `dadca897`, 48 met their goal.

## What each change gained

Each row adds to those above it. Shares are of the line, and a line is its Mbit/s, round trip, buffer and loss. One run of a long lossy line varies by 0.1 or more.

| Change | Met, of 68 | A line that it changed |
| --- | --- | --- |
| Credit is no more than the cache holds | 51 | down 200, 20 ms, 20 ms: from 0.12 to its goal. But down 50, 300 ms fell from 0.91 to 0.67. |
| Windows of up to 16,384 cells, and nothing else (not kept) | 45 | down 200, 20 ms, 1 s: from 0.91 to 0.00 |
| Busy circuits remember 32,704 counters, and the window ignores scouts | 58 | up 50, 300 ms: from 0.14 to 0.82 |
| Relays' queues may be wide too, and a cache honours credit that has just fallen | 59 | down 200, 340 ms, 20 ms: from 0.08 to 0.44 |
| The window shrinks only to what fills the path | 62 | down 20, 340 ms, 20 ms: from 0.75 to its goal |
| 4,096 pieces may wait for their other half | 62 | none that we could tell from chance |
| A link keeps to its best recent throughput, and allows 8% loss until its line has been full | 62 | down 200, 340 ms, 5%: from 0.16 to 0.50 |
| A middle stops forgetting its wide memory of counters, and a wide window with many gaps is repeated whole | 65 | up 200, 340 ms, 5%: from 0.09 to 0.68 |
| A steady delay is distance | not run | down 20, from 40 to 340 ms: from 0.69 to 0.88. With 1% loss, from 40 to 140 ms: from 0.06 to 0.85. |
| After a full line, the rate rises as a cube, and tails of cut cells go first | 68 | up 200, from 20 to 340 ms: from 0.75 to 0.83 |
| Lost tails go first too | | up, from 200 to 5 Mbit/s at 340 ms: from 0.01 to 0.87 |

With all of them, 66 of the 68 met their goal. So did 92 of 96 lines drawn from seeds 71 and 72, to which nothing was tuned.
On real processes, 50 MB went up in 10.2 s and came down in 9.9, and an upload at 20 Mbit/s got 17.5 after its round trip grew from 40 to 340 ms, where it had got 5 to 7.

## What failed, and wrong guesses

- **A larger window alone was worse than none.** Three limits had been hidden behind the old one.
  The layers' replay check forgot counters 2,496 behind, so a cell that its link had to resend was taken for a replay.
  The cells that go as chat to time the lines counted as the bulk's queue, so the window crept up to its limit whatever the backlog, which reached 1.5 s.
  And repair between the ends covers 256 cells in a round trip, so scattered gaps in a wide window took over 10 s.
- **I blamed the cut cells for losses at the middle.** A middle's leg is swept once for each of its two links, and the second sweep found the circuit idle. The cut cells had a fault too, but it showed only after a collapse of the line.
- **Probing at 1.15 times the last full rate** overflowed a buffer of 50 ms in every round trip of 340 ms, and the line ran at four fifths.
- **Judging by a mean of the delivered rate.** After an overflow the ends wait for repairs, and the mean then falls to a fifth of the line. The controller followed it down.
- **Telling distance by a steady delay alone** took a scripted queue of TCP's for distance. The round trip must now have grown too. A TCP that holds a queue within 4 ms can still pass for distance, which then costs only delay.
- **A list of gaps in acknowledgements** was weighed and not built. For scattered gaps it needs as many rounds as the bitmap, and a coarse bitmap repeats nearly the whole window anyway.

## Memory

A wide window comes out of the first third of a node's cells, and the usual shares out of what is left. So wide windows leave others at least half of their idle share of a queue or a cache.
A client's budget rose from 48 to 128 MiB, of which it uses only what a transfer holds. An exit or an entry needs about 512 MiB of `memory` for the widest window.

## Attachments

The measure is the median on `-duration 10s -load 0.5 peak`, in ms, on seeds 3 to 6. Paths are drawn anew in each build, which alone moves it by several percent.

| Option | Median | Why not |
| --- | --- | --- |
| An exit starts at 32 cells, as in `dadca897` | 1,411, 996, 1,194, 1,165 | |
| **32 cells, then 256 if they met no queue, which is remembered** | 1,276, 920, 1,130, 946 | |
| The same with 1,024 at both ends | 1,271, 912, 1,048, 956 | Behind a slow relay it is a backlog of up to two minutes. |
| That, and a client's link starts with 300 packets at 50 Mbit/s | 1,218, 888, 1,042, 936 | 2%, for four times the flood on a slow line |
| That instead with first grants of a third of the line, and half of what is spare | 1,244, 900, 1,023, 950 | 2%, and links resend a fifth more |

Small messages' p99 in ms on the same seeds is below. A build's paths alone move it by up to 80 ms, so these show no change but cannot rule out a small one.

| Scenario | Before | After |
| --- | --- | --- |
| `peak`, 10 s | 702, 625, 723, 581 | 774, 606, 666, 570 |
| `chat`, 10 s | 777, 567, 640, 588 | 758, 626, 671, 570 |
| `stall`, 20 s | 728, 591, 674, 584 | 696, 586, 589, 546 |
| `narrow`, 20 s | 815, 678, 742, 731 | 800, 694, 780, 690 |

So starts are no longer most of the wait, and the rest is probably the sharing of busy ends' lines. Serving the shortest transfer first was not tried.

An exit could start at 256 if the client told it that its line is fast, but it would then learn that of users who only chat. It could also start there regardless,
but the legs reorder the first window, and at 64 kbit/s the reader may then see nothing for half a minute.

## Trials of TLS

Any transfer that filled its line for 10 s was moved to TLS for a trial. UDP that carries 8 Mbit/s is now left alone. The price is that a throttle above that rate is kept.
A trial on a slower line still interrupts UDP. One that runs beside it would need the entry to answer padding.

## Inside a tunnel

TCP's repairs looked like a queue and a silence to the link. At 20 Mbit/s, 300 ms and 1% loss, an upload got 1.3 Mbit/s where plain TCP got 18.
Both ends now allow two more round trips. Two uploads then got 12.0 and 11.0 Mbit/s, which is just under the goal of two thirds, and one download got 14.9.
Later runs on that line gave an upload 68 to 73% of what plain TCP with BBR gets, and a download 77%.
The price, which we did not measure, is that a tunnelled user's chat can wait up to those two round trips longer behind the user's own transfer.

## What a second reading found

- Forbidding all fragments closed UDP to paths under 1,280 bytes. Allowing them only after `EMSGSIZE` failed too, since Linux never learns a path that is under its `min_pmtu`. The socket's setting now follows the packet.
- Allowing 8% loss at the start took a short line's policer for random loss, and left it 5.9 of 10 Mbit/s. That now applies only beyond 60 ms.

## Left

- The fixed grid misses twice: an upload at 200 Mbit/s, 340 ms and 5% loss gets 0.43, and one at 20 Mbit/s gets 0.81 after its round trip grows to 340 ms. Both met their goal in earlier builds, so they lie near it.
- Where relays of 1.5 Mbit/s are 270 ms apart, a download gets 0.65 and an upload 0.81, as before. With relays of 2 to 3 Mbit/s, a transfer gets 0.75 to 0.84.
- At 200 Mbit/s and 340 ms with a buffer of 50 ms, an overflow passes for TCP's, and the cut of three tenths leaves about 0.83.

## The lines of seed 81

Four of its 48 missed their goal, and a fifth once the exit's window opened sooner.

| Line | Before | After | Cause |
| --- | --- | --- | --- |
| up 91, 227 ms, 1% | 0.58 | Met | When a gap closed, the cells behind it counted against the credit until they were read, so cells that had credit were discarded. Three timeouts then ended the wide window. |
| up, from 189 to 1.8 Mbit/s at 299 ms | 0.08 | Met | Cells that were lost twice left newest first. The halves of cut cells aged out. And the middle, seeing few cells, forgot its wide memory of counters, and took the backlog for replays. The first two mends alone gave 0.00. |
| down 8.1, 178 ms, 23 ms | 0.84 | Met | The first burst overflowed the buffer, the cut went by a round with a pause in it, and a policed link grew by 8% a second. It now regains seven tenths of the policer's rate quickly. Eight tenths lost too much beside TCP. Each later overflow also cut the rate twice. |
| down, relays of 2 Mbit/s | 0.59 | 0.84 | The exit's TCP window left out the time that segments take on its own line. |
| up, relays of 2 Mbit/s | 0.82 | 0.84 | Not found. Acknowledgements take a larger part of so slow a line. |

## Slow relays, and long lines with short buffers

The misses that were left were of these two kinds.

**A slow relay cut its grants for a queue of one or two packets.** A full node cuts them by 1% for each millisecond of queue, and at 2 Mbit/s a packet takes 6.
The shares below are of 16 lines with relays of 1 to 10 Mbit/s, on seed 1. The p99 is small messages' on `-duration 8s -users 500 peak`, as a mean of seeds 9201 to 9208.

| Change | Mean share | p99, ms |
| --- | --- | --- |
| None | 0.839 | 586 |
| The exit's TCP window allows for 6 segments on its line, or 9, not 3 | 0.839, 0.843 | |
| One packet is taken off the queue, or two | 0.861, 0.877 | |
| Two are, with the window for 6 | 0.882 | 587 |
| No queue cuts the grants | 0.883 | |
| A queue of up to three packets cuts nothing | 0.874 | 595 |
| **The same, but only while chat is under 4% of the bulk** | 0.864 | 587 |

The TCP window was our wrong guess. Taking two packets off looks best, and is the thing to try next. It also softens the cut at 20 Mbit/s, which `TestAShortQueueStandsOnlyWhileSendersAreBehind` forbids, and we did not play it on `narrow`.
With the kept rule, 23 of the 32 runs on seeds 1 and 2 met their goal, where 13 did. All uploads but one did. These are the lines that we tuned to. Downloads through relays of 1 to 5 Mbit/s can still get 0.75 to 0.85, and in a test an upload at 1.5 Mbit/s and 270 ms got 0.82 under the row above it.
On `-duration 16s -users 500 narrow`, the p99 went from 697 to 702 ms over the same eight seeds, each of which moved by -15 to 43. The last row was measured on a later commit than the others.

**One overflow cut a link twice.** A second cut must wait for a round trip with its queue, but that time shrinks as the queue drains, while the last losses are still being reported. So the rate halved.
A link now makes no second cut while it sends less than the line delivers, unless TCP is known to hold the queue. The means are of 14 lines of 200 to 340 ms with buffers of 40 to 100 ms.

| Change | Mean share | 133 Mbit/s, 317 ms, 58 ms: down, up | Fair shares beside four TCP flows, at most 2 |
| --- | --- | --- | --- |
| None | 0.879 | 0.84, 0.84 | 1.97 |
| No second cut, even beside TCP | 0.892 | 0.89, 0.90 | 2.07 |
| **No second cut unless a queue has outlasted backing off** | 0.890 | 0.89, 0.90 | 1.97 |
| Behind a long queue, the rate keeps to its ceiling | 0.870 | 0.84, 0.84 | Passed |

An upload at 20 Mbit/s whose round trip has grown to 340 ms still gets 0.83. Its own queue drains so slowly that it passes for TCP's.

## Slow downloads on a testnet

Through the testnet's relays of 50 Mbit/s, 20 MB went up in 4.4 s and came down in 13.1. With the kernel's TCP and relays of 100 Mbit/s, 50 MB took 9.5 s each way on a home line. Each is one run.
The emulator books a connection's line only during a read, and returns at most 5 ms of it. The exit takes such a short read for an empty socket and pauses, and the emulated line then stands idle.

The commit "Let one read of an emulated connection take several turns" brought the 13.1 s to 6.4. It was removed again, since it changes the rig of the full-size run and had not been tried on many machines. It is worth restoring. Until then, a testnet understates downloads.

## Uploads that take three seconds more

A few real uploads of 8 MB took 4.5 s in place of 1.5. That is the pause of files around a drill, in epochs of 60 s. In a repeat, four uploads were slow, and each held one of the four drills.
One upload of 42 s on `testnet up` did not recur in 35 more. That network has an exit of 2.7 Mbit/s, through which 8 MB takes at least 26 s, but we do not know that it was drawn.

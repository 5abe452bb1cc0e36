# Transfers on a slow line missed a fixed minute, and never arrived

Status: fixed

**Found by** the testers of the core, of overload and of sources (the scripts core/06, overload/01, sources/09 and sources/20).

**How it showed.** Many files at once, or one long reply, filled a slow line for minutes while next to nothing was saved. In a crowded inbox, a slow upload was displaced before each piece.

**Cause.** The inbox gave each piece, each write, the hello and the early data a minute in all. A transfer's connection never counted as known, and so gave way before any idle one.

**Fix.** The deadlines lie beneath TLS, and count only silence: a minute before the hello and in early data, and eight minutes within a large frame. A blocked write looks for room every 30 s, since the kernel wakes it only once a third of its buffer is free.
Two of a stream's transfers may hold known seats, and one whose bytes move is not idle.

**Tests.** Those of `inbox/slow_line_test.go`, and `TestEarlyDataMayTakeMinutesIfItMoves`.

**Cost.** A connection that stalls within a frame keeps its seat and its piece for eight minutes, unless a newcomer needs the seat. A stream can hold four known seats, where it could hold two.

**Two causes below the stream.** After that fix, the script sources/09 still failed. About one download in four at 64 to 96 kbit/s got half of its line or less, with up to 2.9 times its size on the line. Logging each link's rounds and each circuit's timeouts showed two loops.

- A change between UDP and TLS starts the link's controller afresh, with 80 packets at once. That is 14 s of such a line, so the link fell silent, which caused the next change. For a minute after its line was full, a client's link now starts with a second's worth of it (`TestANewPathDoesNotFloodALineThatWasJustFull`).
- A circuit's first window of 256 cells is 45 s of such a line. Reported delays wrap round at 32 s, and a receiver does not time a frame that others have passed by 30 s. So the sender saw a quick path, grew its window without end, and sent queued cells again. Once a cell takes over 16 s, the sender now goes by its own times and closes its window (`TestAFirstWindowOnASlowLineDrainsAndIsNotSentAgain`, `TestABacklogDrainsThoughItsCircuitHasMoved`).

A first version timed only cells that were sent once, and only after reports had shown a long queue. A move to the other entry escaped both, and one of three runs of the script still had its control take 8.3 MB for 3 MB. The other two passed.

**Cost of those two.** Bulk that sat out an outage of over 16 s starts again from the least window. After a change of network, a link that was slow takes a few more round trips to reach a fast line's rate, and its first burst tells the new network roughly how slow the old one was.
Ignoring the cells that pass the queue as chat when judging gaps gained nothing, and was left out.

**Wrong guesses.** A small send buffer would also make room show sooner, but limits fast paths. Giving the seats to a stream's two oldest transfers starves it, since those are the next to be displaced.

**The library's side.** A stream moves eight uploads and eight downloads at once, and an upload that waits over a second for its content lends its turn (`TestTransfersTakeTurns`, `TestUploadsThatWaitForTheirContentLetOthersPass`). With real processes, 64 simultaneous `Attach` calls of 20 kB were saved in 338 s at 64 kbit/s, and 8 of 150 kB in 230 s at 56 kbit/s. Many small files now take longer on a fast line. [bug-large-message-loops.md](large-message-loops.md) has the library's deadlines.

**Found by the fix's tester.** Any reply over 4 KiB kept its seat busy for eight minutes, however soon it arrived. So after a notice to every stream, a crowded inbox refused newcomers while all its connections were idle. The seat now rests once the source has confirmed all that was sent, or pings (`TestAConnectionIsIdleOnceItsLongReplyHasArrived`).

**The last cause.** The script sources/09 still passed only one run of two. Logging each resent cell showed why. The exit's first window of 256 cells waited at the entry. Cells that passed it, as chat or by another leg, looked like gaps,
so one timeout sent up to 200 of them again. An exit's window now starts at 32 cells (`TestAnExitsFirstWindowDoesNotSwampASlowLine`). That costs a long download about two more round trips.

Of 20 downloads at 64 and 96 kbit/s, 8 had from 63 to 339 cells arrive twice before the change, and none had over 2 after it. A download at 200 kbit/s with `--timeout 6s` gave up in 1 run of 4 before, and in none of 28 after.
The script then passed both of two runs, with at most 1.22 times each reply's size on the line. `bench/blackbox/slow-line.sh` plays a shorter form of it.

These ran twice each through the commands, on real processes, and all finished.

| Transfer | Line in kbit/s | Seconds | Bytes on the line for each byte |
| --- | --- | --- | --- |
| A message of 4 MiB | 64, 48 | 602, 806 | 1.14, 1.15 |
| A reply of 4 MiB | 64, 48 | 641, 882 | 1.19, 1.23 |
| The same, on a stream that is 13 minutes old | 64 | about 600 and 680 | 1.15, 1.25 |
| 64 files of 20 kB up | 64 | 249, 264 | 1.6 |
| 64 files of 70 kB up | 64 | 726, 779 | 1.3 |
| 64 files of 20 kB down | 64 | 381, 424 | 2.4, 2.6 |
| 64 files of 70 kB down | 64 | 988, 1,321 | 1.8, 2.3 |
| 8 files of 300 kB down | 64 | 428, 461 | 1.4, 1.5 |

Eight downloads at once still waste much of such a line, on handshakes and repeats, and a few start a piece again.

**A trickling exit** is bounded by a reading of the code, and not by a run. Only bytes from the inbox and those of the oldest message count as progress, and after the circuit's term they must keep [a least pace](large-message-loops.md).
So it can stretch a message of 4 MiB to hours, but must deliver it or lose the stream.

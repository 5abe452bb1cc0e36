# Transfers on a slow line missed a fixed minute, and never arrived

Status: partly fixed

**Found by** the testers of the core, of overload and of sources (the scripts core/06, overload/01, sources/09 and sources/20).

**How it showed.** Many files at once, or one long reply, filled a slow line for minutes while next to nothing was saved. In a crowded inbox, a slow upload was displaced before each piece.

**Cause.** The inbox gave each piece, each write, the hello and the early data a minute in all. A transfer's connection never counted as known, and so gave way before any idle one.

**Fix.** The deadlines lie beneath TLS, and count only silence: a minute before the hello and in early data, and eight minutes within a large frame. A blocked write looks for room every 30 s, since the kernel wakes it only once a third of its buffer is free.
Two of a stream's transfers may hold known seats, and one whose bytes move is not idle.

**Tests.** Those of `inbox/slow_line_test.go`, and `TestEarlyDataMayTakeMinutesIfItMoves`.

**Cost.** A connection that stalls within a frame keeps its seat and its piece for eight minutes, unless a newcomer needs the seat. A stream can hold four known seats, where it could hold two.

**Still open.** The script sources/09 still fails at 64 kbit/s. With both ends logged, the inbox never hung up and no stream dialled again. But four of six downloads got only 40 to 55% of a full line, with stalls of up to 16 s.
So the waste lies below the stream, perhaps in needless resends behind a queue of 4 s. Such a reply of 2 MB takes about twelve minutes in place of five.
A later run, without logging, showed the like at 96 kbit/s: up to 2.9 times a reply's size on the line, and 1.5 times for the file that is the script's control. A stall of 28 s would also make the source race a successor and start the reply again, which that run does not rule out.

**Wrong guesses.** A small send buffer would also make room show sooner, but limits fast paths. Giving the seats to a stream's two oldest transfers starves it, since those are the next to be displaced.

**The library's side.** A stream moves eight uploads and eight downloads at once, and an upload that waits over a second for its content lends its turn (`TestTransfersTakeTurns`, `TestUploadsThatWaitForTheirContentLetOthersPass`). With real processes, 64 simultaneous `Attach` calls of 20 kB were saved in 338 s at 64 kbit/s, and 8 of 150 kB in 230 s at 56 kbit/s. Many small files now take longer on a fast line. [bug-large-message-loops.md](bug-large-message-loops.md) has the library's deadlines.

**Found by the fix's tester.** Any reply over 4 KiB kept its seat busy for eight minutes, however soon it arrived. So after a notice to every stream, a crowded inbox refused newcomers while all its connections were idle. The seat now rests once the source has confirmed all that was sent, or pings (`TestAConnectionIsIdleOnceItsLongReplyHasArrived`).

# `send` gave up on a moving text, and `replies` never gave up

Status: fixed

**Found by** the testers of the core, the clients and overload (the scripts core/07, clients/12, overload/09 and clients/07).

**Cause.** A text had one fixed deadline, each file had a timer of its own, and announced replies had none.

**Fix.** Every wait of a command goes through one `patience`, which any file's progress resets. For texts and replies, `message.Headway` looks at the bytes that the circuit has carried,
but only after a welcome, and only while a message is queued or a frame is half read. So handshakes and heartbeats do not count. After two restarts, bytes count only beyond the furthest that an attempt got.
The timer counts its own looks, so a laptop that wakes does not give up at once. Time spent printing is not waiting.

**Test.** `TestCommandsGiveUpOnlyWithoutProgress`, which hangs on fde07fa. The four scripts pass.

**What was dropped.** Never counting repeated bytes would end a transfer that restarted late and was moving again.

**Behind the exit.** A source sees a text move only as far as the exit, whose socket can take all 4 MiB. So a slow line at the inbox still looked like a stall, to the command and to the stream's watchdog.
The inbox now sends an *arriving* frame while a message or a file's chunk takes over 2 s, for each 16 KiB or more that it has decrypted. Both count those bytes, but no more than the circuit has carried.
An exit cannot forge the frame, and by trickling can at most double the time for which slow acknowledgements let it hold a message. Earlier sources skip it, and an earlier inbox still looks stalled.
`TestATextThatMovesIntoASlowInboxIsNotGivenUp` sends 4 MiB that take a minute behind the exit, with a timeout of 8 s.
The sources in `inbox/slow_line_test.go` did not read while they wrote, on lines with no buffer, and so hung. They now read as real ones do.

**Cost.** One look a second while a command waits, and one small cell in 2 s back to a slow sender.

**Found after the fix.** A model that tested it on a line of 64 kbit/s saw `send --file` and `replies --into` give up after 7 s, while a text of the same size went through.
A file counted as moving only with each whole chunk of 64 KiB. Each transfer now has a `Headway` too (`TestAFileThatMovesWithinAChunkIsNotGivenUp`).

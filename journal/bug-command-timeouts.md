# `send` gave up on a moving text, and `replies` never gave up

Status: partly fixed

**Found by** the testers of the core, the clients and overload (the scripts core/07, clients/12, overload/09 and clients/07).

**Cause.** A text had one fixed deadline, each file had a timer of its own, and announced replies had none.

**Fix.** Every wait of a command goes through one `patience`, which any file's progress resets. For texts and replies, `message.Headway` looks at the bytes that the circuit has carried,
but only after a welcome, and only while a message is queued or a frame is half read. So handshakes and heartbeats do not count. After two restarts, bytes count only beyond the furthest that an attempt got.
The timer counts its own looks, so a laptop that wakes does not give up at once. Time spent printing is not waiting.

**Test.** `TestCommandsGiveUpOnlyWithoutProgress`, which hangs on fde07fa. The four scripts pass.

**What was dropped.** Never counting repeated bytes would end a transfer that restarted late and was moving again.

**What remains.** A source sees a text move only as far as the exit. The test first slowed the line behind the exit, and failed once the exit's socket had taken all 4 MiB.
It now slows the source's own line, with the same ratio of time to timeout. An inbox whose own line needs over five minutes for what that socket holds still looks stalled.
`TestKnownBugCommandTimeouts` shows that with a timeout of 8 s: 4 MiB that take a minute behind the exit fail, and the first case, of 12 s, depends on the sockets' buffers.

**Cost.** One look a second while a command waits.

**Found after the fix.** A model that tested it on a line of 64 kbit/s saw `send --file` and `replies --into` give up after 7 s, while a text of the same size went through.
A file counted as moving only with each whole chunk of 64 KiB. Each transfer now has a `Headway` too (`TestAFileThatMovesWithinAChunkIsNotGivenUp`).

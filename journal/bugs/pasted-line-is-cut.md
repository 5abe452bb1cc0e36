# A long pasted line was cut, and called saved

Status: fixed

**Found by** a tester of the clients, who pasted 6,007 bytes into `send` at a terminal. The inbox got 4,095 of them.

**Cause.** The terminal's driver keeps only so much of a line, and echoes the rest.

**Fix.** `send` and `inbox reply` refuse a typed line that comes near that limit, and say how to give it instead.

**Test.** `TestALineThatATerminalMayHaveCutIsRefused`, and the tester's script on a real terminal.

**Not built.** Reading in raw mode needs a line editor, and cannot save what was pasted before the program set that mode.

**Cost.** None to speak of. A first, round limit of 4,000 bytes refused the script's control, which a terminal passes on whole.

# A transport's program that hung was never started again

Status: fixed

**Found by** the tester of lossy lines, a model.

**How it showed.** The client's `obfs4proxy` was stopped with a signal. Four clients of four blamed their sound bridges, and reset their connections after five minutes.

**Cause.** A program was replaced only once its output had ended.

**Fix.** A program that works answers the first step of SOCKS5 without its bridge. One that says nothing for a whole try is killed and named, and the next try starts another. A transport that the user runs is left alone.

**Test.** `TestOnlyATransportThatHangsIsStartedAgain`, which fails without the kill.

**Cost.** A machine that is paused just as a try begins can start a sound program again, which costs its connection about a second.

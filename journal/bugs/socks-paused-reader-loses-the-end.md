# A SOCKS5 program that half-closed and paused lost the end of its download

Status: fixed

**Found by** a tester of the core, a model.

**How it showed.** A program sent its request through the proxy, ended its half, and read nothing for a little over six minutes. It then got about 129 kB of a 300 kB answer, and a reset. Without the half-close, or over direct TCP, it got all.

**Cause.** Once both directions had ended, the proxy closed the program's socket with bytes unsent. Linux gives up on such a socket after about 340 s of a closed window.

**Fix.** The proxy passes the destination's end on only once its kernel has sent everything. An exit already did so, and both now use `tcp.Conn.Flush`.

**Test.** `TestTheEndWaitsForAProgramThatHasPaused` fails without the fix.

**Cost.** Such a program keeps its place among the proxy's connections until it reads or ends.

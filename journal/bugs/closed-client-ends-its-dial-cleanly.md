# A client that was closed in mid-dial left a clean end

Status: fixed

**Found by** the tester of [abandoned-dial-looks-clean](abandoned-dial-looks-clean.md), a model.

**How it showed.** A `Client` was closed while it dialled a destination 200 ms away. The dial failed, and the destination saw an empty connection end cleanly. With the dial's context cancelled in its place, the destination was reset.

**Cause.** A `Client` owns a circuit from the start of its dial, and closed each one as the app would have, with an end of stream. Two more cases were of this kind:

- A `Write` that the Client's `Close` cut short returned an error, and the destination read a part of it and a clean end.
- A SOCKS5 program that gave up before the reply closed its socket, and the proxy passed that on as a half-close.

**Fix.** The Client resets a connection that the app has not yet used, or whose `Write` or `Established` is under way. Other connections still end as with their own `Close`, as the manual promised.
When a SOCKS5 program ends its side with nothing sent, the proxy holds that end until it has replied. It resets the destination if the program's host resets the reply.

**Tests.** `TestAClientThatIsClosedInMidDialResetsTheDestination`, `TestAClientThatIsClosedInMidWriteResetsTheDestination` and `TestAProgramThatGivesUpBeforeTheReplyIsNoCleanEnd` fail without the fix. `TestAClosedClientEndsCleanlyOnlyWhatItsAppHasEnded` holds the other side.

**Left as it is.** A SOCKS5 program that sends data and closes before the reply has its data delivered with a clean end, as over TCP. So has an app that closes its Client between two writes.

**Cost.** A SOCKS5 program's half-close waits 100 ms if the program has sent nothing.

**Found by the tester of that fix,** a model. The proxy's look for a reset is an empty write, which waited behind a download that was backed up. So a program that half-closed and did not read had its end held back.
A write that waits for a second now counts as proof that the program is there (`TestAHalfCloseDoesNotWaitForItsProgramToRead`).

# A reset passed for a clean end

Status: fixed

The tester of clients, a model, found it (the script clients/16), and the manual admitted it for Windows. A program that reset its connection before the SOCKS5 reply left its destination with part of an upload and a clean end.

**Cause.** The kernel reports a reset once. The reply was written around the wrapper that keeps a write's error for the reader, and so was any `io.Copy` into that wrapper. Outside Unix the wrapper did nothing.

**Fix.** The reply and `io.Copy` go through the wrapper. Outside Unix, the end of the input is told only once a write under way has returned, with that write's error if it has one.

**Tests.** `TestAResetBeforeTheReplyIsNoCleanEnd`, `TestAResetThatACopyMetIsNoCleanEndForTheReader`, `TestAResetDuringABlockingWriteIsNoCleanEnd`. The last runs the code for Windows against a stand-in socket. Nothing was run on Windows.

**Cost.** On Windows a peer's half-close is passed on only once it reads what is being written to it. Interrupting that write was rejected, since a cancelled write there may not say how much it sent.

**A lead that was no bug.** The tester of clients, a model, saw three aborted connections end cleanly for a destination that was writing. In a rerun with 383 aborts, whose destination kept its write's error, 14 reads ended so, and each of those writes had failed with a reset.
The exit had reset them all. A kernel reports a reset once, to whichever call comes first, so a destination must heed its writes' errors too.

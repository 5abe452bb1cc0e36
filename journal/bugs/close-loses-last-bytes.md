# Close lost the last bytes if the destination answered

Status: partly fixed

The tester of clients, a model, found it (the script clients/04). A destination that answered as it read got up to 50 kB too few.

**Cause.** The exit closed its socket once its kernel had the last bytes, so the next answer drew a reset. Neither end read after `Close`, so a destination that answered much blocked. The exit's 30 s and the stream's ten minutes also ran out while bytes were moving.

**Fix.** Both ends discard the answer. The exit keeps the socket until the destination ends (`internal/relay/ending.go`). The limits now count 15 minutes in which nothing is taken. An exit's own last bytes wait for as long as its client answers.

**Tests.** `TestCloseDeliversHoweverTheDestinationReads`, `TestAnExitSoonStopsADownloadThatWasClosed`.

**Cost.** A closed connection holds its place at the exit until its destination ends, and a closed download runs on for 256 KiB or more. Discarding without a bound was rejected, since any client could then make an exit download for nobody. So a destination that stops for 15 minutes, or answers over 256 times what it was sent, can still miss the end.

**Two cases that this fix left.** A second tester, also a model, found them on real processes, and they are fixed too.

- The client stopped discarding once nothing had been taken for a minute. A destination that paused for 90 s, and then wrote 8 MB before it read, never got the end (the script break-relay/01). The client now discards for the whole 15 minutes, which is how long it may download for nothing. The test is the case "it pauses and answers much" of `TestCloseDeliversHoweverTheDestinationReads`.
- The exit could close a socket whose last few kilobytes the kernel still held. Linux resets such a socket after a pause of between 300 and 400 s, so the destination lost up to 8 kB (the script break-relay/02). The exit now waits until the kernel has sent everything, at the cost of two system calls for each connection. The test is `TestAnUploadEndsOnlyOnceTheKernelHasSentItAll`.

**What a user can still meet.** The two cases under "Cost" break the promise that `Close` delivers what was written. The destination sees a reset, so it never takes the part for the whole, but the program that closed is not told.
To be sure, call `CloseWrite` and read to the end. `TestKnownBugCloseLosesLastBytes` has both cases. No fix has been tried, since any bound has such a case, and without one an exit would hold a connection for nobody.

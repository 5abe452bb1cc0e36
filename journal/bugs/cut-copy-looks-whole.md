# A copy that Client.Close cut between two writes looked whole

Status: fixed

**Found by** the tester of the network, a model, by reading.

**How it showed.** An app copied data to a plain connection, and closed its `Client` between two writes. The next write failed, but the destination read a clean end, so it could take the part for the whole. The SOCKS5 proxy aborts its connections first.

**Cause.** `Client.Close` reset a connection only if it cut a dial or a write short. It cannot tell an app that has finished from one that has more to write.

**Fix.** Only the app's own `Close` or `CloseWrite` makes a clean end. `Client.Close` resets any other connection, once the exit has connected and has all that was written. A reset at once would have dropped those bytes.

**Tests.** `TestAClosedClientEndsCleanlyOnlyWhatItsAppHasEnded`, which replaces a test that demanded the clean end, and `TestAClosedClientsResetWaitsForWhatWasWritten`.

**Cost.** A program that writes and then closes only its `Client`, as the documentation allowed, must now close the connection first. Otherwise its destination gets a reset, which can destroy what it has yet to read.
One that read at once had every byte in 100 runs of 100 on loopback, with 10 bytes to 3 MB.

# A copy that Client.Close cuts between two writes looks whole

Status: open

**Found by** the tester of the network, a model, by reading.

**How it shows.** An app copies data to a plain connection, and closes its `Client` between two writes. The next write fails, but the destination reads a clean end, so it can take the part for the whole. The SOCKS5 proxy aborts its connections first.

**Cause.** `Client.Close` resets a connection only if it cuts a dial or a write short. It cannot tell an app that has finished from one that has more to write.

**Fix left to try.** Reset every connection that its app has neither closed nor half-closed. That breaks programs that write and then close only the `Client`, which its documentation allows and `TestAClosedClientEndsTheConnectionsInUseCleanly` demands.

**Test.** `TestKnownBugCutCopyLooksWhole` showed it in ten runs of ten.

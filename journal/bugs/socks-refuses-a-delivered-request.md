# The SOCKS5 proxy refused a request that had reached its destination

Status: fixed

**Found by** the tester of the clients, a model. It paused the proxy for 61 s while the exit's answers were on their way. Some programs then got reply 6, although the destination had read their whole request. A retry would have delivered it twice.

**Cause.** The dial ran out of time, and the exit's answer came before the proxy had aborted it. The proxy then asked once more whether anything may have arrived. It got no error at all, since the dial had now succeeded, and took that for a no.

**Fix.** The proxy refuses only on an error that says that nothing arrived, and otherwise resets the program.

**Test.** `TestARequestThatHasArrivedIsNotRefusedAtTheDeadline` holds the proxy between the deadline and the abort, and fails without the fix.

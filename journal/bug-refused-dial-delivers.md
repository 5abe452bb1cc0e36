# A request whose dial had failed reached its destination afterwards

Status: fixed

**Found by** the tester of the core, a model, with the script tester-core/03. A SOCKS program sent its request right behind CONNECT while the exit was paused. The proxy answered with a failure, and half a second later the destination read the whole request. A retry would have delivered it twice.

**Cause.** Early data leaves with the build. A dial that ends without the exit's own refusal cannot know what became of it, and its error looked like any refusal. `DialEarly` had the same fault.

**Fix.** SOCKS has no reply for an unknown outcome, so the proxy holds a program's data until the exit has connected. `DialEarly` still sends at once, and its error wraps `ErrMayHaveArrived` unless nothing was sent, or the exit has said under seal that it refused or could not connect.

**Tests.** `TestARefusedRequestHasNotLeft` and `TestAFailedEarlyDialSaysWhetherItsBytesMayHaveArrived` fail without the fix. A first form of the former watched the destination, and passed without the fix too, so it now asks the circuit whether anything has left.

**Cost.** A SOCKS program that sends before the reply waits one more round trip. The library's error errs on the safe side, and so also says "may" for bytes that never left a silent link.

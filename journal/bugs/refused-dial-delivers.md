# A request whose dial had failed reached its destination afterwards

Status: fixed

**Found by** the tester of the core, a model, with the script tester-core/03. A SOCKS program sent its request right behind CONNECT while the exit was paused. The proxy answered with a failure, and half a second later the destination read the whole request. A retry would have delivered it twice.

**Cause.** Early data leaves with the build. A dial that ends without the exit's own refusal cannot know what became of it, and its error looked like any refusal. `DialEarly` had the same fault.

**Fix.** Until the app has seen the dial succeed, every error of `DialEarly`'s connection wraps `ErrMayHaveArrived`, unless nothing was written, nothing left before the end, or the exit has said under seal that it refused or could not connect.
SOCKS has no reply for an unknown outcome, so in that case the proxy resets the program, as any connection that breaks with data under way does.

**Wrong guesses,** found by the tester of the first fix, a model.

- The proxy first held a program's data until it had replied. A program that sent a note and closed then lost it, 19 times of 20, if the destination spoke first. That was undone.
- Only an `*Error` got the cause, so a context's or a deadline's error hid it. So did a failure after the exit had connected, which an app that only reads cannot tell from an earlier one.
- The second fix counted a write only once it had returned, so an error lacked the cause while a large one was blocked (`TestAnEarlyDialMayDeliverWhileItsWriteIsBlocked`).

**Tests.** `TestARefusedRequestHasNotLeft`, `TestDataBehindTheRequestArrivesThoughItsProgramHasClosed`, `TestAFailedEarlyDialSaysWhetherItsBytesMayHaveArrived` and `TestAnEarlyDialThatBreaksBeforeAnyAnswerMayHaveArrived`.

**Cost.** A SOCKS program that sends before the reply gets no code for a failure that the exit has not sealed, such as an entry's overload. A deadline's error on such a connection must be tested with `errors.Is` or `Timeout`.
The library's error errs on the safe side, and so also says "may" for bytes that never left a silent link.
The first tester's script still exits with 1, since it takes anything but a success for a refusal. Its own account names a reset as a fix.

**A stop during a dial.** The tester of the clients, a model, twice saw the proxy end such a connection cleanly at SIGTERM, with no reply, although its data had arrived. The socket was set to reset only once the dial had an outcome. It now is from the end of the handshake, and a refusal undoes that. `TestAStoppingProxyResetsARequestThatMayHaveArrived` fails without it.

**The black box was not brought into line.** The last tester, a model, saw `--harsh --restores 12 --seed 7` report nine such resets as drops. The rule is unchanged, since one as strict would have to tell them from a reset in place of a refusal for load.

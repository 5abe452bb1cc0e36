# The phone bindings lacked the calls that the outbox steps need

Status: fixed

**Found by** the model that tested clients. An app with two threads dropped an unsaved message from its outbox when its stream forked.

**Cause.** The steps test the stream's `Status` to see whether the state has leapt, and package `mobile` had none. It also lacked a state's `Address` and `WithAddress`, and the fields of a loss.

**Fix.** It now has `Stream.Status`, `State.Address`, `State.WithAddress` and `LossOf`.

**Tests.** `TestAnyThreadCanSeeThatAStateHasLeapt` and `TestAnExceptionSaysWhatIsLost`.

**Cost.** None.

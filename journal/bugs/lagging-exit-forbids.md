# An exit that lagged called a newly allowed destination forbidden

Status: fixed

The tester of the network, a model, found it. One exit of three could not reach the authorities while they allowed a destination. Of 40 new identities, 13 to 19 were then told that the network does not allow it, which is a final answer.

**Cause.** A relay that is behind takes builds of later epochs, and the exit judged their destinations by its old consensus.

**Fix.** An exit whose consensus has run out, or is older than the epoch that a request names, says that the fault is its own. The dial then goes to another exit. That holds for a reused circuit's later connections too, and whatever has made the exit lag.

**Test.** `TestAnExitThatLagsDoesNotCallANewDestinationForbidden` fails without the fix, for both kinds of request.

**Cost.** Such a dial takes a second build. If every exit that it tries lags, it ends with `ErrOverloaded`, which may be retried.

# Early data was lost with an exit that could not connect

Status: fixed

The tester of the network, a model, suspected it from reading. In simulation, with an exit whose resolver failed after 5 s, nothing arrived of 300 bytes that were written and closed, or of 500,000. Two sound exits were free.

**Cause.** An exit acknowledges data before it has connected. The client ended a closed circuit at that acknowledgement, and gave up its copy after 64 acknowledged cells. Either way it had nothing to send to the next exit.

**Fix.** The client keeps all that was written until its exit has connected. A closed circuit waits for that, and so do writes once 64 cells are kept.

**Test.** Both cases of `TestEarlyDataOutlivesAnExitThatFailsSlowly` fail without the fix.

**Cost.** A large early upload pauses until the exit has connected, and a circuit that is closed early lasts until then.

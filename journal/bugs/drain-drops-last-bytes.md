# A draining exit dropped closed connections' last bytes

Status: fixed

The tester of the core, a model, found it (the script tester-core/06). An exit that got SIGTERM while it wrote a closed connection's bytes to a slow destination ended at once.

**Cause.** `Drain` counted circuits, and a closed connection outlives its circuit.

**Fix.** It counts connections.

**Test.** `TestADrainingExitDeliversAClosedCircuitsLastBytes`.

**Cost.** A stop uses its `drain` time more often.

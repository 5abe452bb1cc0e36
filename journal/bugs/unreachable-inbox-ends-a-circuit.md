# An inbox that was out of reach for a while cost an established circuit

Status: fixed

**Found by** the tester of the last changes to circuits, a model, by reading. It was shown in virtual time, and not on real processes.

**How it showed.** A stream's circuit had carried a connection. Its exit could not make the next one, as when the inbox is cut off for over 20 s. The client then built a circuit to another exit and ended the first, though both its ends lived. No message was lost.

**Cause.** `takeSpare` ended every spare whose last connection was not made, whatever it had carried before.

**Fix.** It ends only one that has never connected. The others stay spares like any other, and serve again if the term comes back to their exit.

**Test.** `TestACircuitThatHasConnectedOutlivesAConnectionThatItsExitCannotMake`.

**Cost.** Such a spare holds its places at the relays until shortly after its term. A stream still keeps at most eight.

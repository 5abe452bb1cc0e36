# A circuit that had never connected was called established

Status: fixed

**Found by** the replay, whose seed 348 began to fail once aborted circuits were kept, which shifted its timing.

**How it showed.** A stream's circuit counted as dropped while its inbox was only cut off for 21 s.

**Cause.** The stream had given up the circuit's first connection, which the exit then said that it could not make. `Established` took that answer for success, since only the ends of connections still in use were noted. The replay therefore followed the circuit as an open one.
Its second connection could not be made either, and the client discarded it, as it does any such spare. No user's connection ended. Only the replay asks a stream's circuit whether it is established.

**A wrong guess.** I first took it for a circuit that had carried a connection, and kept such spares. The seed still failed, and that change was undone.

**Fix.** The exit's word on every connection is noted. It costs nothing, and neither the seed nor the replay's rules changed.

**Test.** `TestAConnectionThatWasGivenUpAndNeverMadeEstablishesNoCircuit` fails without the fix.

# A transfer waited five minutes for a dead exit

Status: fixed

**Found by** the model that tested the core. It killed a circuit's middles in turn, and then its exit.

**Cause.** The replacements were standbys, which are no witnesses, so the circuit's problem stayed "path lost". For a transfer the watchdog took that for load, without a limit, even if not one byte moved.

**Fix.** It is not taken for load if all of the circuit's middles, standbys included, say that the exit is gone. A transfer then has the same patience as a short message, so standbys gain no power that they lacked.

**Test.** `TestALongMessageDoesNotWaitForTheLeaseOfADeadExit`.

**Cost.** None.

**Tried or rejected.** A limit of a minute on any such wait made a starved transfer take five circuits, which `TestAStarvedTransferKeepsItsCircuit` caught.

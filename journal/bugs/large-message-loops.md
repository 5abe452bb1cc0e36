# A long message was sent again for ever on an old stream

Status: fixed

**Found by** the model that tested the core, with the script core/03.

**Cause.** After a circuit's term, moving bytes no longer counted as progress. Each successor inherited the ended term, and was replaced in its turn.

**Fix.** After the term, a long message or reply counts as moving at 8 KiB in 28 s. Each restart halves that, down to 1 KiB. One that moves at all gets the full 28 s, also if the inbox has other processes.

**Test.** `TestALongMessageArrivesAfterTheTerm`, which also has an exit that trickles.

**Cost.** A hostile exit can stretch one message of 4 MiB to about four hours by keeping just to that pace, or to eight times as long after three restarts.

**Tried or rejected.** Giving the successor a new term would also end the loop. But an entry could then get a new draw for a message without letting it through.

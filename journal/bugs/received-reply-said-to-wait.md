# `inbox reply` said that a received reply was waiting

Status: fixed

**Found by** the models that tested the clients and the commands. A repeat under the same `--key` printed "waits for the source" after the source had read the reply.

**Cause.** The command looked at `Taken` only for a deleted reply.

**Fix.** It says that the reply has reached the source.

**Test.** `TestARepeatedReplyIsNotSaidToWaitOnceItIsReceived`.

**Cost.** None.

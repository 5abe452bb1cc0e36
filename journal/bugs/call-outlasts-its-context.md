# A call ignored its context and Close beside a suspended program

Status: fixed

**Found by** a model that checked a record of clients' requests.

**How it showed.** `Send` with a context of 2 s blocked for as long as another program was suspended in the middle of a write.

**Cause.** The waits for the file's locks had no context, so that an interrupted call could still store its receipts.

**Fix.** They end 1.5 s after the call's context.

**Cost.** A receipt that cannot be stored by then is lost as in a kill.

**Test.** `TestACallEndsWithItsContextOrCloseBesideASuspendedProgram`

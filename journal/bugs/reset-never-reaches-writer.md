# A reset never reached a program that only wrote

Status: fixed

The testers of the core and of clients, both models, found it (the scripts tester-core/05 and tester-clients/09, the latter as `writer-never-sees-the-reset`). A program that was blocked in a write, with megabytes of answer unread, hung after its destination's reset.

**Cause.** The exit sent the reset only after the client had taken all of the answer, and the client read only after its write.

**Fix.** Once a write to the destination has failed, and neither end has given the other credit for 2 s, the exit resets the circuit. A client that is only slow to read still gets the whole answer first.

**Test.** `TestAResetReachesAClientThatOnlyWrites`.

**Cost.** Such a writer loses the part of the answer that had not reached it, as over TCP.

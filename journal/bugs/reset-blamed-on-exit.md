# A destination's reset during a short outage was reported as a lost exit

Status: fixed

**Found by** the tester of the core, a model, with the script tester-core/06. A destination reset six connections while their user's network was away for 3 s. Each `Read` said that the exit does not answer.

**Cause.** The exit sent its reason once, and destroyed the legs as expired. After the outage the legs' end overtook the reason, and looked like an exit that had restarted.

**Fix.** The exit keeps its sealed farewell with its memory of the circuit, and gives it to any new leg. It ends the old legs as merely closed, so the client builds them again. That covers every reason but an exit's leaving, and clients of the last release too.

**Test.** `TestAResetDuringAnOutageIsNotBlamedOnTheExit` fails without the fix.

**Limit.** An exit remembers an ended circuit for 24 s, and [a bounded number of failures for longer](causes-misnamed.md). After that the client learns only that the exit no longer has the circuit, and [says so](wrong-cause-named.md). To remember all for a whole lease would let short connections hold twelve times as much of an exit's memory.

**Cost.** About 300 bytes for those 24 s, within what an ended circuit was already charged, and one more seal.

# A bridge that only greeted shut out a sound one further away

Status: fixed

**Found by** the tester of lossy lines, a model.

**How it showed.** A source had two bridges. The near one had lost its UDP to the entries, and the sound one had a round trip of 600 ms. Four sends of four gave up after a minute, and blamed the entry.

**Cause.** A search gave the sound bridge one second, and then also called the one that had just failed. That greeted first, which ended the search. A bridge that greets and hangs up did the same, and only a choked one was put off for longer. Each search also began with a timeout of five seconds, which a slow transport may never meet.

**Fix.** One rule replaces the exception for choked bridges. A bridge that has greeted and then disappointed is called again only once those before it in the search have failed. The timeout grows with each round in which all have disappointed.

**Test.** `TestBridgesThatOnlyGreetDoNotShutOutASlowerOne`, which fails without the fix, and `TestASpareThatHangsOnlyDelaysTheWayBack`.

**A bug that the fix brought.** Its tester, a model, cut a working bridge 8 s into each connection, beside a spare whose packets were dropped. Each cut then waited out the spare, for 5 to 42 s.
A bridge that hangs up now disappoints only if it has carried links for under a second. `TestASpareThatHangsDoesNotHoldUpABridgeThatWorksBetweenCuts` fails without that. Such a bridge can again be preferred to a sound one that takes over a second longer to open.

**Cost.** If the connection to a sound bridge is stuck and the spare hangs, the sound one is called again after five seconds instead of one.

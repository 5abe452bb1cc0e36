# Nothing was saved over TLS at a round trip of 5 s

Status: fixed

**Found by** the tester of lossy lines, a model, as an untraced lead.

**How it showed.** With UDP blocked, `send` said until its timeout that the entry did not answer, or that none gave a consensus. Nothing was lost.

| Cause | Fix |
| --- | --- |
| A client gave the handshakes of TCP and TLS 10 s together. | Each has that long. |
| An entry gave a tunnel 10 s for its first packet. If something near the entry opens the connection, as a proxy does, that takes two round trips. | It gives 20 s. |
| A new client gave each entry 10 s for a tunnel, a link and the consensus, which take four round trips. | That grows to 45 s while no consensus comes. |

The third showed only on real processes, behind a delay line, once the test in virtual time had passed. At 5 s, a first message then took 56 s and a second 28. At 7 s the first took 133.

**Tests.** `TestATextIsSavedOverTLSWithRoundTripsOfSeconds` and `TestANewClientOutwaitsRoundTripsOfSeconds`.

**Cost.** A connection that says nothing holds an entry's place for twice as long. A client whose entries are all silent goes on to others more slowly. A link's ticket lasts 10 s, so no round trip may be longer than that.

**The fix caused a bug,** which CI found. The longer patience also applied to later consensuses, so a silent entry held a build back for over a minute. `TestWithholdingEntryCannotHoldAClientBack` failed 161 of 3,893 runs. The patience now grows only for the first consensus, and it failed none of 3,869.

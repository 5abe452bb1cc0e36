# Following the consensus with a wrong clock and a hostile entry

**Problem.** Everyone must switch epochs together, though a phone's clock may be a day out and its
entry may withhold the new document.

**Where time comes from.**

| source | trouble |
| --- | --- |
| the local clock | Wrong by a day, it never fetches, or switches early. |
| the entry | It could keep its clients on the old weights. |
| the authorities, always | Two million clients show them their addresses every hour. |
| the entry as a hint, the authorities when it disagrees | chosen |

Two independent clocks that agree are enough. When they do not, signed times from f+1 authorities
decide. In `TestClientsFollowTheirEntryByDifferences` a client asks an authority once in ten epochs, at its start.

**A relay's header does not start an epoch.** The obvious rule is to switch on seeing a newer signed
header. But a header is published 15 minutes ahead, and honest relays refuse it until then, so a
hostile relay could leave a client able to build only through its friends.

**Wrong guesses.**

- The first version answered such a header by asking the authorities for the time. A hostile exit could
  then make a client show its address to an authority at a moment of the exit's choosing. The client
  now asks its entry first (`TestRefusalsNeverSendAClientToTheAuthorities`).
- A clock that was set back left a relay waiting a day for its next fetch. A step back shows against
  the monotonic clock, and is now undone. A step forward cannot be told from sleep, but makes a fetch due.
- Relays admitted the old epoch for the whole grace by their own clocks, which may be a quarter of it
  out. A fault storm saw a build at 1.32 s against a grace of 1.25 s. They now admit for three quarters.

**Still open.** A relay that has not got the new document cannot tell that from a stalled directory,
and admits the old epoch. With 2 s epochs on a machine at ten times its cores, four such builds were
seen, up to 5.7 s late. It takes every relay of a path to be behind, or a slow build.

# Some failures cost far more than two seconds

Status: fixed

**Found by** a reading of the project's own journal, which admits it. [standbys-never-witness](standbys-never-witness.md) was its first case.

| Case | Fix | Test |
| --- | --- | --- |
| A reply to an idle stream waited for the next heartbeat if the exit died, and up to a minute after an inbox's restart. | [Relays watch](../watching.md), and a crowd's size sets how slowly it comes back. | `TestAnIdleStreamIsPastAFailedExitInSevenSeconds`, `TestIdleSourcesAreBackWithinFiveSecondsOfTheirInbox` |
| A user whose entry was dead, and whose first beacon's whole host was silent, moved after 11 s. | [The stand-ins are the beacons](../dead-exits.md), at growing gaps. | `TestDeadBeaconsDelayAMoveLittle` |
| After four rounds of crashes and then a site's loss, 3 of 300 senders on real processes stood still for minutes. | Their middles were all dead, and the term would replace no more. A middle that two entries cannot reach is now replaced outside the budget. | `TestASenderOutlivesAnyNumberOfItsMiddles` |

**Earlier patches, now deleted.** Beacons were random entries, and the second was asked only after 10 s. Three patches narrowed that: a beacon whose host refused a tunnel was not waited for, beacons that had failed were left out of the next draw, and a user had four quick draws.
With 6 of 10 entries killed, 5 in 30 users had stood still for about 30 s, and those patches took such a case to under 6 s. None helped where a host was silent.

**Our wrong guess.** We held that a second beacon within 4 s must not be asked, since entries that are seconds behind look the same. That is true only of the first such silence, and costs four more handshakes once.

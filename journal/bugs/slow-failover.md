# Some failures cost far more than two seconds

Status: partly fixed

**Found by** a reading of the project's own journal, which admits it. Two cases are fixed: see [standbys-never-witness](standbys-never-witness.md) and [dead exits](../dead-exits.md). These remain.

| Case | Why it stays |
| --- | --- |
| A reply to an idle stream waits for the next heartbeat if the exit dies, and up to a minute after an inbox's restart. | An idle stream sends nothing, to spare the radio, and a crowd of them must come back one by one. A shorter `KeepAlive` shortens the first. |
| A user whose entry is dead, and whose first beacon's whole host is silent, moves after 11 s. | That looks just like entries that are seconds behind, where each further beacon adds to their work. |
| After four rounds of crashes and then a site's loss, 3 of 300 senders on real processes stood still, for 84 to 109 s in one run and for the whole cut of 180 s in another. | The cause is not confirmed, and no test holds the case. Their budget of draws may have been spent. After one crash the longest wait was 23 s, where 81d37841 had 86 senders over 20 s. |

**Narrowed.** A beacon whose process has ended differs from one that is behind, since its host refuses the tunnel that the client tries after a second. The client then asks the second beacon at once.
A network can feign the refusal, and gains only a beacon that it would have seen after 10 s. `TestABeaconWhoseHostRefusesIsNotWaitedFor` takes 11.3 s without that, and under 4 s with it.

Each other remedy that we weighed breaks a rule that a test holds, so none was built.

- To ask a second beacon within 4 s fails `TestEntriesThatAreSecondsBehindAreAskedForOneBeacon`. For its first 7 s that history is the same, packet for packet. A beacon that is no entry would spare the entries, but its answer would then move all their users to stand-ins that are just as far behind.
- Nobody sends anything on an idle stream's path, so nobody notices its exit's death. Only more heartbeats would.

**Test.** `TestKnownBugSlowFailover` shows the second.

**Two crashed beacons.** The model that tested the last changes to circuits killed 6 of 10 entries, and 5 of 30 users stood still for about 30 s. With 5 of 10 dead, one did for 93 s. A new pair was drawn only after `beaconLife`, even if both beacons had refused, and could repeat them.
A draw now leaves out up to 16 beacons that have lately refused, unless no other entry is left. `TestBeaconsThatHaveRefusedAreNotDrawnAgain` fails without that. In a rerun of the tester's script, 3 of 30 users then still stood still for 32 to 34 s.

So the client now draws again as soon as all the beacons that it has asked have refused. That includes the spares for restricted networks, one of which may be the only one within reach.
`TestTwoRefusedBeaconsAreReplacedAtOnce` takes 32 s without that, and under 6 s with it.
A network can feign refusals, and a firewall that rejects everything gives them all day, so a user has four quick draws and gains one every 150 s. `TestANetworkThatFeignsRefusalsGetsFewQuickDraws` holds that.
Beacons are drawn without regard to the second entry, so the network learns nothing of it. The cost is that up to eight more entries see the user's address in such an outage. A user whose first ten beacons are all dead still waits 30 s.

# A route that changed for only one entry kept the old port

Status: fixed, but for [move-keeps-port](move-keeps-port.md)

**Found by** the model that tested the last changes to circuits.

**How it showed.** The route to the entry in use moved to another interface and address, as with a split VPN. 13 of 17 devices went on from the same UDP port, so both networks could link them.

**Cause.** The socket looks at the route to only one entry of each family. The pins saw the other entry's new source, but only had that same look repeated.

**Fix.** The pins remember each destination's source for as long as the device stays on a network, and a change counts as a move.

**Test.** The two cases "for one entry" of `TestARouteThatChangesAfterTheLastLookTakesNoDatagram` fail without it. In the tester's script on real processes, all five devices then changed their port.

**What stays.** An entry whose route already differs from the watched one is not pinned, so its next change is noticed up to a second late. Other systems notice no such change. Both belong to [move-keeps-port](move-keeps-port.md).

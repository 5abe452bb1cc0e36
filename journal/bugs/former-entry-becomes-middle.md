# A circuit's former entry was drawn as its middle

Status: fixed

**Found by** the privacy tester, a model, with the script privacy/01. Circuits went from a stand-in back to the first entry, lost middles, and
drew the stand-in as a replacement. It then knew the client and the exit.

**Cause.** The rule that no relay has two places was kept in one direction. A circuit remembered its former middles, but not its former entries.

**Fix.** A path remembers both (`path.Past`), with their families and subnets, since the consensus may forget a relay. Test legs count. The term remembers its entries too, for
its later circuits. The memory bars only middles, so a network that makes a user try entries has no say in the exit.

**Test.** `TestAFormerEntryIsNeverAMiddle` fails without the fix, for a replacement and for the term's next circuit.

**Cost.** In a very small network a circuit may do with fewer legs.

**Left alone.** Beacons and entries that were asked for a consensus can still be middles. They hold no key or counter of a circuit. To bar them would let a network
that feigns silences strike honest relays from the draw.

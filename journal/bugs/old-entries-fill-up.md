# Users collect at the entries that stay

Status: fixed

**Found by** runs of 60 days in the simulator, during the work on [accounts](../accounts.md).

**Cause.** The users of an entry that leaves draw again from all entries by weight, also from those that already have their share. An entry that outlives others so keeps gaining users.
With 2% of the relays replaced each day and no attacker, circuits with a nearly full end rose from 3% to 28% in 60 days. With no departures they stayed at 3%.
Entries that did nothing but stay held 1.6 to 2.1 times their share of users (`examples/sim/stayer.toml`, four seeds, with the sixth release's rules). Accounts do not change that.

**Does it break a promise?** Yes: that relays are loaded alike.

**Fix.** The users of an entry that has left go to [witnesses that have room](../heirs.md). A witness that stays can still reach 1.4 times its share. A network that names no witnesses has no such help.

**Tests.** `TestNeitherStayingNorStartingAgainDrawsMoreUsers`, `TestOnlyWitnessesInheritAndTheEmptiestMost`, `TestAnHeirReplacesAFirstEntryThatHasBeenUnlistedForADay`.

# Users collect at the entries that stay

Status: open

**Found by** runs of 60 days in the simulator, during the work on [accounts](../accounts.md).

**Cause.** The users of an entry that leaves draw again from all entries by weight, also from those that already have their share. An entry that outlives others so keeps gaining users.
With 2% of the relays replaced each day and no attacker, circuits with a nearly full end rose from 3% to 28% in 60 days. With no departures they stayed at 3%.
Entries that did nothing but stay held 1.6 to 2.1 times their share of users (`examples/sim/stayer.toml`, four seeds, with the sixth release's rules). Accounts do not change that.

**Does it break a promise?** Yes: that relays are loaded alike.

**Why it stays.** Nothing has been tried. The authorities already estimate each entry's users from its past weights, so they could lower the weight of one that has its share.
That sends new users to new entries, so it must first be shown that a cheat gains nothing by starting new ones again and again.

**Test.** `TestKnownBugOldEntriesFillUp`, in which such entries hold 1.43 times their share after 20 days.

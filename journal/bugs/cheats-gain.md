# A cheat can hold more weight than its due

Status: open

**Found by** the review of what the project's own journal and manual admit (K41).

**Cause.** A measurement sees only the capacity that is offered while it looks, and a relay grows until the service probes catch it. Those probes also take an entry that is flooded again and again for a cheat.
[Each cure that we tried](../shedding.md#a-flood-that-lasts-for-months) lets a real cheat keep its weight.
[Accounts and a ration of cuts](../accounts.md) have since bounded what a line counts, and what a flood wins. A flooder still ends 60 days with [up to 1.25](../dips.md) times its share of users, where it had 4.6.

**Does it break a promise?** Yes: a claim of capacity must attract no circuits.

**Why it stays.** A relay that has capacity whenever it is measured looks like one that always has it, until circuits fail. The review of the causes sees no fix. Two were then tried in the simulator, on one seed, and undone.

| Change | Peak gain, from 2.47 | Against |
| --- | --- | --- |
| Service margins of 5 and 1 points, for 20 and 5 | 2.47 | The peak comes in the cheat's first epoch, before any probe. Its gain only falls sooner. |
| A newcomer starts with 10% of its weight, for 21% | 2.43 | The cheat grows to the same peak four epochs later, since nothing fails until then. An honest newcomer takes 12 epochs, and fails `TestANewcomerIsNeverOverloaded`. |

In a founding without witnesses, a hundred identities on one host that confirm each other's padding and deny the rest's look exactly like a hundred honest relays among a few liars. Only a trusted party tells them apart, which is what a witness is.
Only a test network is founded without any. It admits only hosts at private addresses, and `authority found` says what it trusts.

**Test.** `TestKnownBugCheatsGain`, in which cheats reach 2.45 times their due. `TestKnownBugFalseClaimsWinAnUnnamedFounding` shows the founding, and `TestKnownBugAWeekOfFloodsDrawsUsers` the flood, in which the gain peaks at 1.5.

**Against what a relay gives its users,** no rule bounds the gain. It is 1.7 if the relay gives half its line, and briefly 2.5 for a tenth or 11 for a fiftieth.

# One list of destinations was voted on in two spellings

Status: fixed

The tester of the network, a model, found it. Two of four operators added a destination with a capital letter by `authority allow`, and two by editing the charter. It never came into force, and nor did any later destination.

**Cause.** Only `allow` put a destination into its plain spelling, and votes must match to the letter.

**Fix.** Every list gets the plain spelling as it is loaded or founded.

**Test.** `TestAChartersListIsSpelledAsAllowSpellsIt` fails without the fix.

**Cost.** If a charter has a destination in another spelling, upgraded authorities vote for other terms than the rest. The terms in force stay until a quorum has upgraded.

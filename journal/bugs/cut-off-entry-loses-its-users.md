# An entry that only the authorities cannot reach loses its users for good

Status: fixed

**Found by** the model that listed the known bugs, among the costs of [cut-off-quorum-unlists](cut-off-quorum-unlists.md).

**How it showed.** On real processes, four authorities lost their routes to one entry of 3 Mbit/s that was no witness. It stayed listed, since it answered their hails, but its capacity fell from 2,771 to 250 kbit/s in 14 epochs.
All four of its users on the seventh release left it, although it worked for them. None came back when its capacity did.

**Cause.** A relay that misses its drills loses its capacity. A client took that for a line that had shrunk under its floor.

**Fix.** A vote says which relays it reaches only through others. If more than f say so of an entry, the consensus marks it as unmeasured, and no client's floor counts for it.
The mark lasts for a week after that, since the entry climbs back by two fifths a drill at most. It is in the weights state, so it outlasts a repair for which the entry is switched off.
In the same run, all four users on this release kept the entry, through the cut and the climb. The relays and the inbox were of the seventh release.

**Options that lost.**

| Option | Why not |
| --- | --- |
| Keep its capacity | Identities that hide in turns gained 1.8 times. So the capacity still falls, and the entry draws few new users meanwhile. |
| Send its users to stand-ins meanwhile | Whoever can cut the authorities' routes could move an entry's users as often as they liked. |
| End the mark with the cut | The entry is then at the least capacity, so its users would leave at once. |

**Cost.** A vote uses one more bit of a report's flags, a marked line has two more bytes, and the weights state has eight more a relay. A quorum needs this release, and clients of earlier ones still leave.
An entry that has really shrunk keeps its users for up to a week after a cut, or for as long as it hides. It still sheds some, gets no weight that it has not proved, and loses them all once its account is spent. The simulator does not play the mark.

**Tests.** `TestAnEntryThatOnlyTheAuthoritiesCannotReachKeepsItsUsers` fails without the fix. `TestOnlyEntriesAreMarkedAsUnmeasuredAndOnlyByMoreThanFUnderTheNewRules` and `TestAnEntryStaysUnmeasuredForAWeekEvenThroughAnAbsence` hold the mark's rules.

# Authorities ran with witnesses that held 8% of the capacity

Status: fixed

**Found by** the tester of the directory, with the script directory/05. After eleven of twelve witnesses were removed, the other relays' capacities fell to a tenth.

**Cause.** The share was checked only if the charter or the agreed terms named no witness at all.

**Fix.** Every list needs half of the listed capacity, or no less than the list in force. An authority refuses any other at its start. One that had no consensus then, as with an empty disk,
votes for the witnesses in force, and `status` says why. The rule now also binds a private network that names witnesses.

**Test.** `TestWitnessesAreHeldToTheirShareWheneverTheyChange`.

**Cost.** Where the witnesses are under half already, removing a listed one takes naming others.

**Rejected.** Requiring half at every start would let an outage of witnesses keep the authorities from restarting.

**A bug that the fix brought.** The tester of these fixes found that an authority which had missed a change of witnesses refused the charter in force, since it judged that by its old disk (the script break-authorities/01).
It now asks the others before it refuses, and starts if they are ahead. `TestAnAuthorityThatMissedAChangeOfWitnessesStartsWithTheCharterInForce` shows it.
